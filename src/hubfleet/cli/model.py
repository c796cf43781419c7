"""The model commands. Each module of subcommands is registered here."""

import typer

from hubfleet.cli.controls import pin_round, unpin_round

group = typer.Typer(no_args_is_help=True)
group.command("pin", short_help="Hold the served model at a round.")(pin_round)
group.command("unpin", short_help="Serve the latest round again.")(unpin_round)
