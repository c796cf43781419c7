"""Generates the command and settings tables of docs/reference.md. Run this module to update that file."""

import dataclasses
import re
from pathlib import Path

import typer
import typer.main

from hubfleet.cli.main import create_application
from hubfleet.cli.option_groups import SettingOptions

REFERENCE_PATH = Path(__file__).parents[2] / "docs" / "reference.md"
SETTING_NAMES = {field.name for field in dataclasses.fields(SettingOptions)}
QUERY_FLAGS = {"--peer-directory", "--json"}
# The groups that the reference defines above the table, each before its subsets.
OPTION_GROUPS = {
    "CHANGE": QUERY_FLAGS | {"--admin-directory", "--timeout"},
    "QUERY": QUERY_FLAGS,
    "SETTINGS": {"--" + name.replace("_", "-") for name in SETTING_NAMES},
}


def list_commands(group, prefix=""):
    """Return the name and the command of each leaf below group, sorted by name."""
    commands = []
    for name, command in sorted(group.commands.items()):
        is_group = hasattr(command, "commands")
        commands += list_commands(command, f"{name} ") if is_group else [(prefix + name, command)]
    return commands


def list_options(command):
    """Return the usage and the description of each option, as --help prints them, by its long flag."""
    context = typer.Context(command)
    return {
        max(parameter.opts, key=len): parameter.get_help_record(context)
        for parameter in command.params
        if parameter.param_type_name == "option"
    }


def format_usage(usage, description=""):
    """Replace the value's placeholder by a numeric default, or by a shorter name than that of its type."""
    usage = re.sub(r"^-\w, ", "", usage)
    if default := re.search(r"\[default: (\d+)(\.0)?[];]", description):
        return f"`{usage.split()[0]} {default[1]}`"
    usage = re.sub(r"<(int|float)[^>]*>", "N", usage).replace("<path>", "PATH").replace("<str>", "TEXT")
    return "`" + re.sub(r"[<>]", "", usage).replace("|", r"\|") + "`"


def format_command_row(name, command):
    arguments = [parameter.metavar for parameter in command.params if parameter.param_type_name == "argument"]
    options, group_names = list_options(command), []
    for group_name, flags in OPTION_GROUPS.items():
        if flags <= options.keys():
            group_names.append(group_name)
            options = {flag: record for flag, record in options.items() if flag not in flags}
    usages = [*group_names, *(format_usage(*record) for record in options.values())]
    summary = re.split(r"(?<=\.)\s", command.help)[0]
    return f"| `{' '.join([name, *arguments])}` | {summary} | {', '.join(usages)} |"


def generate_tables():
    commands = dict(list_commands(typer.main.get_command(create_application())))
    return {
        "commands": [
            "| command | purpose | options |",
            "| --- | --- | --- |",
            *(format_command_row(name, command) for name, command in commands.items()),
        ],
        "settings": [
            "| option | meaning |",
            "| --- | --- |",
            *(
                f"| {format_usage(usage)} | {description} |"
                for flag, (usage, description) in list_options(commands["init"]).items()
                if flag in OPTION_GROUPS["SETTINGS"]
            ),
        ],
    }


def generate_reference():
    """Return the text of the reference, with current tables between its markers."""
    text = REFERENCE_PATH.read_text()
    for name, rows in generate_tables().items():
        marker = f"<!-- generated: {name} -->\n"
        start = text.index(marker) + len(marker)
        text = text[:start] + "\n" + "\n".join(rows) + "\n\n" + text[text.index("<!-- end -->", start) :]
    return text


if __name__ == "__main__":
    REFERENCE_PATH.write_text(generate_reference())
