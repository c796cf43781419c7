"""The model commands. Each module of subcommands is registered here."""

import typer

from hubfleet.cli.controls import pin_round, unpin_round
from hubfleet.cli.replacement import set_model

group = typer.Typer(no_args_is_help=True)
group.command("pin", short_help="Hold the served model at a round.")(pin_round)
group.command("unpin", short_help="Serve the latest round again.")(unpin_round)
group.command("set", short_help="Roll back, or train another model.")(set_model)
