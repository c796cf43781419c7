"""The entry point: registers the commands and turns errors into one line on stderr."""

import os
import signal
import sys
from typing import TYPE_CHECKING

from hubfleet.errors import HubfleetError
from hubfleet.service.limits import BLAS_THREAD_VARIABLE

if TYPE_CHECKING:
    import typer


def main() -> None:
    # OpenBLAS starts one thread per core when NumPy is imported, so the commands are imported after this.
    os.environ.setdefault(BLAS_THREAD_VARIABLE, "1")
    try:
        create_application()(prog_name="hubfleet")
    except (HubfleetError, OSError) as error:
        sys.exit(f"hubfleet: error: {error}")
    except KeyboardInterrupt:
        sys.exit(128 + signal.SIGINT)


def create_application() -> "typer.Typer":
    import typer

    from hubfleet.cli import (
        audit,
        certificates,
        cluster,
        history,
        init,
        members,
        peer,
        prune,
        recover,
        status,
    )

    def create_group(description: str) -> typer.Typer:
        return typer.Typer(
            help=description,
            no_args_is_help=True,
            add_completion=False,
            rich_markup_mode=None,
            pretty_exceptions_enable=False,
        )

    cluster_group = create_group("Run many peers on this machine.")
    cluster_group.command("up")(cluster.run_local_fleet)
    cluster_group.command("start")(cluster.run_provisioned_peers)

    application = create_group("Peer-to-peer federated training through rotating hubs.")
    application.add_typer(cluster_group, name="cluster")
    certificate_group = create_group("Manage the members' keys.")
    certificate_group.command("renew")(certificates.renew_certificates)
    application.add_typer(certificate_group, name="certificates")
    application.add_typer(members.create_group(), name="members")
    application.command("prune")(prune.prune_rounds)
    application.command("recover")(recover.recover_fleet)
    application.command("init")(init.init_fleet)
    application.command("run")(peer.run_in_foreground)
    application.command("status")(status.show_status)
    application.command("dashboard")(status.print_dashboard_link)
    application.command("rounds")(history.list_rounds)
    application.command("updates")(history.list_updates)
    application.command("export")(history.export_model)
    application.command("audit")(audit.audit_fleet)
    application.command("prepare-move")(peer.prepare_move)
    return application
