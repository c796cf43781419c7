"""What the commands that change the roster share: signing a change, and waiting for its commit."""

import math
import time
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Annotated, Any, TypeAlias

import typer

from hubfleet.api.admin_client import AdminClient
from hubfleet.cli.common import JsonOption, PeerDirectoryOption, escape_text, print_diagnostic, print_warning
from hubfleet.errors import ApiConnectionError, ConfigurationError, HubfleetError, UnavailableError
from hubfleet.ledger.change import SignedChange, sign_change
from hubfleet.ledger.errors import ChangeRefusedError
from hubfleet.ledger.head import LedgerHead
from hubfleet.membership.changes import STAGING_STEP, UPLOAD_STEP
from hubfleet.membership.member_drain import DRAIN_STEP
from hubfleet.provisioning.admin import AdminDirectory
from hubfleet.provisioning.admin_record import AdminRecord, update_record
from hubfleet.provisioning.peer_directory import PeerDirectory
from hubfleet.provisioning.signing_key import SigningKey

SURVEY_TIMEOUT_SECONDS = 900.0
"""A survey waits for the timeout of every absent member, 256 at a time."""
POLL_SECONDS = 1.0
PROGRESS_INTERVAL_SECONDS = 10.0
"""Between two lines that differ only in the progress of one step, which follows a colon."""
RESTART_STEP = "the peer, which restarts once this change has committed"

AdminDirectoryOption: TypeAlias = Annotated[
    Path,
    typer.Option(
        "--admin-directory",
        envvar="HUBFLEET_ADMIN_DIRECTORY",
        metavar="DIR",
        help="fleet/admin, whose key authorizes the change.",
    ),
]
OutputOption: TypeAlias = Annotated[
    Path | None,
    typer.Option(
        metavar="DIR", help="Where to write NAME/.", show_default="peers/ beside the admin directory"
    ),
]


def open_admin_directory(path: Path, peer_directory: Path) -> AdminDirectory:
    """Raises ConfigurationError unless path has the admin key of the fleet of peer_directory."""
    admin = AdminDirectory(path)
    _ = admin.authority  # Its error names the expected directory.
    if admin.read_genesis().fleet_id != PeerDirectory(peer_directory).read_genesis().fleet_id:
        raise ConfigurationError(f"{path} belongs to another fleet than {peer_directory}")
    return admin


def save_observation(admin: AdminDirectory | SigningKey, observed: AdminRecord) -> None:
    """A failure is only a warning, since the admin directory may be read-only."""
    if isinstance(admin, SigningKey):
        return
    try:
        update_record(admin.path, observed)
    except (OSError, ConfigurationError) as error:
        print_warning(f"cannot record the fleet's progress in {admin.path}: {error}")


@dataclass
class ChangeCommand:
    """The options of a command that commits a change. Nothing is read before a property is."""

    peer_directory: PeerDirectoryOption
    admin_directory: AdminDirectoryOption
    timeout: Annotated[
        float,
        typer.Option(
            metavar="SECONDS",
            help="How long to wait for the commit, or for the progress of a hand-over or a transfer.",
        ),
    ] = 600.0
    as_json: JsonOption = False

    @cached_property
    def client(self) -> AdminClient:
        return AdminClient.from_peer_directory(self.peer_directory)

    @cached_property
    def admin(self) -> AdminDirectory:
        return open_admin_directory(self.admin_directory, self.peer_directory)

    @cached_property
    def signer(self) -> AdminDirectory | SigningKey:
        return self.admin

    @cached_property
    def ledger(self) -> LedgerHead:
        client, _ = self.client, self.signer  # A wrong path is reported even if the peer is off.
        return client.get_ledger()

    @cached_property
    def roster_version(self) -> int:
        """That of ledger, or of the change that this command has committed. Signing keys may have come between."""
        return self.ledger.roster.version

    def commit_change(
        self, skips_drain: bool = False, model: bytes = b"", restarts_peers: bool = False, **fields: Any
    ) -> int:
        """Commit a Change of ledger.roster with fields, and return its round. What it waits for goes to stderr.

        model is that of the field replacement. Its transfer can outlast the signed change, which is then signed anew.
        With restarts_peers, a lost connection is normal, so only the error at timeout names it.

        After InvalidSignatureError or ChangeRefusedError nothing has changed. After UnavailableError, which
        is raised at timeout or if the peer stops accepting the request, the outcome is unknown.
        """
        client, admin, _, timeout = self.client, self.signer, self.ledger, self.timeout
        if math.isnan(timeout) or timeout <= 0:
            raise ConfigurationError(f"--timeout must be greater than 0, not {timeout:g}")
        if isinstance(admin, SigningKey):
            fields["signer"] = admin.public_key
        signed, observed = self._sign_change(fields)
        deadline, shown = time.monotonic() + timeout, None
        progress_states: set[str] = set()
        waiting_for, shown_time = "the peer", -math.inf
        while (remaining_seconds := deadline - time.monotonic()) > 0:
            is_restarting = False
            try:
                view = client.submit_change(
                    signed, min(POLL_SECONDS, remaining_seconds), skips_drain, is_repeated=shown is not None
                )
                if view.round is not None:
                    epoch, version = observed.newest_roster
                    self.roster_version = version = view.roster_version or version + 1
                    save_observation(admin, AdminRecord(epoch.generation, (epoch, version), epoch))
                    return view.round
                if (waiting_for := str(view.waiting_for)) == UPLOAD_STEP:
                    client.upload_model(model)
            except UnavailableError as error:
                waiting_for = f"the peer: {error}"
                is_restarting = restarts_peers and isinstance(error, ApiConnectionError)
                time.sleep(min(POLL_SECONDS, remaining_seconds))
            except ChangeRefusedError:
                if not (model and self._advance_ledger(signed)):
                    raise
                signed, observed = self._sign_change(fields)
                continue
            except HubfleetError as error:
                if shown is None:
                    raise
                raise UnavailableError(
                    f"the peer no longer reports on the change ({error}); {self._describe_unknown_outcome()}"
                ) from error
            has_progress = waiting_for.startswith((DRAIN_STEP, STAGING_STEP))
            if has_progress and waiting_for not in progress_states:
                # A large archive or a slow link needs longer than any fixed timeout, and a new command starts anew.
                progress_states.add(waiting_for)
                deadline = time.monotonic() + timeout
            step = RESTART_STEP if is_restarting else waiting_for
            is_same_step = has_progress and (shown or "").startswith(step.partition(":")[0] + ":")
            if step != shown and not (
                is_same_step and time.monotonic() < shown_time + PROGRESS_INTERVAL_SECONDS
            ):
                print_diagnostic(f"Waiting for {escape_text(step)}")
                shown, shown_time = step, time.monotonic()
        raise UnavailableError(
            f"the change is not committed after {timeout:g} s, waiting for {waiting_for}; "
            f"{self._describe_unknown_outcome()}"
        )

    def _sign_change(self, fields: dict[str, Any]) -> tuple[SignedChange, AdminRecord]:
        try:
            signed = sign_change(self.ledger.roster, self.ledger.round, self.signer.sign, **fields)
        except ValueError as error:
            raise ChangeRefusedError(str(error)) from None
        save_observation(self.signer, observed := AdminRecord.from_ledger(self.ledger))
        return signed, observed

    def _advance_ledger(self, signed: SignedChange) -> bool:
        """Move ledger to the peer's, if that has outdated signed without another model. Return whether it has."""
        old, new = self.ledger, self.client.get_ledger()
        is_outdated = new.is_decided(signed.decode())
        has_same_model = new.roster.replacement_rounds == old.roster.replacement_rounds
        if is_advancing := is_outdated and has_same_model and new.timeline_id == old.timeline_id:
            self.ledger = new
        return is_advancing

    def _describe_unknown_outcome(self) -> str:
        return (
            "the open round may still commit it, which `hubfleet members` then shows as roster version "
            f"{self.ledger.roster.version + 1}, unless another change takes that version"
        )
