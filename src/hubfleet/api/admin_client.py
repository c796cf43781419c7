"""The client of the routes behind an operator's commands."""

import time
from collections.abc import Callable, Sequence

import msgspec

from hubfleet.api.client.client import REQUEST_TIMEOUT_SECONDS, ResultT
from hubfleet.api.client.probing_client import ProbingClient
from hubfleet.api.formats import FORMATS, FORMATS_HEADER, check_formats
from hubfleet.api.schema import ExpiredUpdateList, HolderList, ReplacedUpdateList, Restoration
from hubfleet.archive.symbol_counter import SymbolMargin
from hubfleet.errors import HubfleetError, UnavailableError
from hubfleet.ledger.change import SignedChange
from hubfleet.ledger.genesis import Genesis
from hubfleet.ledger.head import LedgerHead, decode_head
from hubfleet.ledger.ledger import Ledger
from hubfleet.membership.bootstrap import StartOrder, StartResult, StartStatus
from hubfleet.provisioning.renewal import Outcome, RenewCertificate
from hubfleet.recovery.plan import FreezeOrder
from hubfleet.recovery.status import Installation, RecoveryStatus
from hubfleet.updates.expiry_log import Expiry
from hubfleet.upgrade.survey import ReleaseReport
from hubfleet.views import ChangeView, RosterView

INSTALL_TIMEOUT_SECONDS = 60.0
INSTALL_RETRY_SECONDS = 0.5


class AdminClient(ProbingClient):
    def __init__(
        self, address: str, token: str | None = None, request_timeout: float = REQUEST_TIMEOUT_SECONDS
    ) -> None:
        super().__init__(address, token, request_timeout)
        self._headers[FORMATS_HEADER] = FORMATS

    def get_members(self) -> RosterView:
        return self._get_json("/v1/members", RosterView)

    def get_releases(self, wait_seconds: float) -> dict[str, ReleaseReport]:
        """Return the report of each member that the peer reaches, by name."""
        return self._get_json(f"/v1/releases?wait={wait_seconds:g}", dict[str, ReleaseReport])

    def list_expired_updates(self) -> list[Expiry]:
        return self._get_json("/v1/expired-updates", ExpiredUpdateList).updates

    def get_record_holders(self, round_number: int) -> list[str]:
        """Like get_holders, for the record alone, which outlasts an expired model."""
        return self._get_json(f"/v1/rounds/{round_number}/record-holders", HolderList).holders

    def list_replaced_updates(self, round_number: int) -> ReplacedUpdateList:
        """The peer asks every member, so this needs a long request_timeout."""
        return self._get_json(f"/v1/rounds/{round_number}/replaced-updates", ReplacedUpdateList)

    def get_symbol_margin(self, round_number: int) -> SymbolMargin:
        return self._get_json(f"/v1/rounds/{round_number}/symbols", SymbolMargin)

    def restore_round(self, round_number: int) -> bool:
        """Decode a round from its symbols. Return False if it has a holder. Raises UnavailableError."""
        response = self._send_request("POST", f"/v1/rounds/{round_number}/restore", b"")
        return self._decode_response(response, Restoration).is_restored

    def get_genesis(self) -> Genesis:
        """Return the fleet's genesis, with the peer's current ledger as its checkpoint."""
        return self._exchange_msgpack("/v1/ledger", None, Genesis)

    def get_first_genesis(self) -> Genesis:
        """Return the fleet's genesis without a checkpoint."""
        return self._exchange_msgpack("/v1/genesis", None, Genesis)

    def get_ledger(self, first_hashed_round: int | None = None) -> LedgerHead:
        """The result has the record hashes from first_hashed_round on, and always that of the latest round."""
        query = "" if first_hashed_round is None else f"?first_hashed_round={first_hashed_round}"
        return self._decode_answer(self._send_request("GET", f"/v1/ledger/head{query}"), decode_head)

    def get_whole_ledger(self) -> Ledger:
        """Its size grows with the rounds and the changes."""
        return Ledger.from_genesis(self.get_genesis())

    def confirm_roster(self, version: int) -> None:
        """Raise UnavailableError unless a quorum confirms version as the latest roster version."""
        latest_version = self._get_json("/v1/members?confirmed=1", RosterView).roster_version
        if latest_version != version:
            raise UnavailableError(
                f"the peer had roster version {version}, and the latest is {latest_version}; run the command again"
            )

    def submit_change(
        self,
        change: SignedChange,
        wait_seconds: float = 30.0,
        skips_drain: bool = False,
        is_repeated: bool = False,
    ) -> ChangeView:
        """Offer change for up to wait_seconds. Repeat the call, with is_repeated, while the result is pending.

        Raises InvalidSignatureError or ChangeRefusedError if the change will not be committed.
        """
        target = (
            f"/v1/changes?wait={wait_seconds:.3f}&skip_hand_over={skips_drain:d}&repeated={is_repeated:d}"
        )
        return self._decode_response(self._post_msgpack(target, change), ChangeView)

    def upload_model(self, model: bytes) -> None:
        """Send the model of a change that waits for it."""
        self._send_request("POST", "/v1/changes/model", model)

    def send_renewal_requests(self, requests: Sequence[RenewCertificate]) -> list[Outcome]:
        response = self._send_request("POST", "/v1/certificates", msgspec.json.encode(requests))
        return self._decode_response(response, list[Outcome])

    def get_start_status(self) -> StartStatus:
        """Ask every member whether it has started. Changes nothing. Raises ConflictError."""
        return self._exchange_msgpack("/v1/start", None, StartStatus)

    def bootstrap_fleet(self, order: StartOrder) -> StartResult:
        """After any error, a new survey is safe."""
        return self._exchange_msgpack("/v1/start", order, StartResult)

    def get_recovery_status(self, first_verified_round: int = 0) -> RecoveryStatus:
        """Ask every member what it holds, and verify one page of the rounds from first_verified_round on."""
        query = f"?verify_from={first_verified_round}" if first_verified_round else ""
        return self._exchange_msgpack(f"/v1/recovery/survey{query}", None, RecoveryStatus)

    def get_verified_recovery_status(self, report_progress: Callable[[int], None]) -> RecoveryStatus:
        """Repeat the survey until every round is verified. report_progress receives the remaining round count."""
        status = self.get_recovery_status()
        while (plan := status.plan).is_needed and plan.unverified_rounds:
            report_progress(len(plan.unverified_rounds))
            status = self.get_recovery_status(plan.unverified_rounds[0])
            if status.plan.survivors == plan.survivors:
                status = msgspec.structs.replace(
                    status, plan=status.plan.add_damaged_rounds(plan.damaged_rounds)
                )
            else:  # The earlier pages were about other copies.
                status = self.get_recovery_status()
        return status

    def freeze_survivors(self, order: FreezeOrder) -> RecoveryStatus:
        return self._exchange_msgpack("/v1/recovery/freeze", order, RecoveryStatus)

    def install_recovery(self, installation: Installation) -> int:
        """Return the recovery's round. After UnavailableError the outcome is unknown.

        The request is repeated, since a recovery with another model format restarts the peers before they answer.
        """
        deadline = time.monotonic() + INSTALL_TIMEOUT_SECONDS
        while True:
            try:
                return self._exchange_msgpack("/v1/recovery/install", installation, int)
            except UnavailableError:
                if time.monotonic() > deadline:
                    raise
            time.sleep(INSTALL_RETRY_SECONDS)

    def _post_msgpack(self, target: str, body: object) -> bytes:
        check_formats(FORMATS, self.get_status().formats)  # A peer before 0.3.0 ignores FORMATS_HEADER.
        return self._send_request("POST", target, msgspec.msgpack.encode(body))

    def _exchange_msgpack(self, target: str, body: object, response_type: type[ResultT]) -> ResultT:
        """POST body, or GET if it is None."""
        response = self._send_request("GET", target) if body is None else self._post_msgpack(target, body)
        return self._decode_answer(response, msgspec.msgpack.Decoder(response_type).decode)

    def _decode_answer(self, response: bytes, decode: Callable[[bytes], ResultT]) -> ResultT:
        try:
            return decode(response)
        except (ValueError, msgspec.DecodeError) as error:
            self._check_release()
            raise HubfleetError(f"the peer at {self.address} sent an invalid answer: {error}") from None
