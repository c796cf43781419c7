"""The model commands. Each module of subcommands is registered here."""

import typer

group = typer.Typer(no_args_is_help=True)
