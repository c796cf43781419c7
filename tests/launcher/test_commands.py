"""The command table, the manual's list of commands and options, and errors that need no running peer."""

import re
import subprocess
import sys

import pytest
import typer.main

from hubfleet.cli.main import COMMANDS, create_application
from hubfleet.model.files import encode_weights
from hubfleet.storage.durable import STORE_VERSION
from hubfleet.transport.network import WIRE_VERSION
from tests.cluster.workload import create_tensors
from tests.launcher.command_reference import REFERENCE_PATH, generate_reference
from tests.launcher.support import assert_error_line, run_command


def init_fleet(directory, output_name, hosts=("127.0.0.1",) * 3):
    rows = [f"p{index},site,{host}:{7400 + index}\n" for index, host in enumerate(hosts)]
    (directory / "peers.csv").write_text("".join(["name,site,address\n", *rows]))
    (directory / "model").write_bytes(encode_weights(create_tensors(0)))
    arguments = "init", "--inventory", "peers.csv", "--model", "model", "--output-directory", output_name
    result = run_command(*arguments, cwd=directory)
    assert result.returncode == 0, result
    return result.stdout


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    """Has two fleets that never run."""
    path = tmp_path_factory.mktemp("commands")
    for name in ("fleet", "other"):
        assert "loopback" not in init_fleet(path, name)
    return path


def test_help_lists_every_command_without_importing_it():
    command = sys.executable, "-X", "importtime", "-m", "hubfleet", "--help"
    result = subprocess.run(command, capture_output=True, text=True, check=True)
    assert all(f"  {name} " in result.stdout for name in COMMANDS)
    assert "typer" in result.stderr and not re.search(r"\b(numpy|aiohttp|cryptography)\b", result.stderr)


def test_version_names_the_formats():
    assert f"(store format {STORE_VERSION}, wire protocol {WIRE_VERSION})" in run_command("--version").stdout


def test_manual_has_exactly_the_options_of_the_commands():
    commands, options = [typer.main.get_command(create_application())], {"--help"}
    for command in commands:
        commands += getattr(command, "commands", {}).values()
        names = (
            name for parameter in command.params for name in (*parameter.opts, *parameter.secondary_opts)
        )
        options |= {name for name in names if name.startswith("--")}
    command_sections = REFERENCE_PATH.read_text().partition("\n## HTTP API\n")[0]
    assert set(re.findall(r"--[a-z][a-z-]+", command_sections)) == options


def test_generated_reference_is_current():
    assert REFERENCE_PATH.read_text() == generate_reference(), "run tests.launcher.command_reference"


@pytest.mark.parametrize("command", ["members remove p1", "certificates renew", "prune --keep 1", "recover"])
@pytest.mark.parametrize(
    ("admin_path", "expected_text"),
    [("fleet", "expected the directory fleet/admin"), ("other/admin", "belongs to another fleet")],
)
def test_wrong_admin_directory_is_named(directory, command, admin_path, expected_text):
    options = "--peer-directory", "fleet/peers/p0", "--admin-directory", admin_path
    assert_error_line(run_command(*command.split(), *options, cwd=directory), expected_text)


@pytest.mark.parametrize("option", ["--json", "--site=site", "--peer-directory=fleet/peers/p0"])
def test_members_refuses_an_option_that_its_subcommand_would_ignore(directory, option):
    result = run_command("members", option, "remove", "p1", cwd=directory)
    assert result.returncode == 2 and "Options belong after the command 'remove'" in result.stderr


def test_audit_reads_the_peer_directory_variable(monkeypatch):
    monkeypatch.setenv("HUBFLEET_PEER_DIRECTORY", "missing")
    assert_error_line(run_command("audit"), "missing is not a readable peer directory")


def test_init_warns_of_a_loopback_address_among_others(tmp_path):
    output = init_fleet(tmp_path, "fleet", ("alpha", "localhost", "beta"))
    assert "cannot dial the loopback address of p1" in output
