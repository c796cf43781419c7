"""Usage errors and help are readable, with every allowed version of typer."""

import pytest

from tests.launcher.support import run_command


@pytest.mark.parametrize("command", ["run", "init"])
def test_missing_argument_is_a_usage_error(command):
    result = run_command(command)
    assert result.returncode == 2 and "Traceback" not in result.stderr, result.stderr


@pytest.mark.parametrize("command", ["run", "status"])
def test_help_does_not_escape_brackets(command):
    output = run_command(command, "--help").stdout
    assert "[required]" in output or "[env var:" in output
    assert "\\[" not in output
