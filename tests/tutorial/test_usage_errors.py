"""A command without its arguments prints its usage, with every allowed version of typer."""

import pytest

from tests.launcher.support import run_command


@pytest.mark.parametrize("command", ["run", "init"])
def test_missing_argument_is_a_usage_error(command):
    result = run_command(command)
    assert result.returncode == 2 and "Traceback" not in result.stderr, result.stderr
