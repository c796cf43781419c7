"""The client of the routes that an operator uses to read and change the roster."""

import msgspec

from hubfleet.api.client import REQUEST_TIMEOUT_SECONDS, ResultT
from hubfleet.api.formats import FORMATS, FORMATS_HEADER, check_formats
from hubfleet.api.probing_client import ProbingClient
from hubfleet.api.schema import ExpiredUpdateList, Restoration
from hubfleet.archive.symbol_survey import SymbolMargin
from hubfleet.errors import HubfleetError, UnavailableError
from hubfleet.ledger.change import SignedChange
from hubfleet.ledger.genesis import Genesis
from hubfleet.ledger.ledger import Ledger
from hubfleet.peer.expiry_log import Expiry
from hubfleet.peer.views import ChangeView, RosterView


class AdminClient(ProbingClient):
    def __init__(
        self, address: str, token: str | None = None, request_timeout: float = REQUEST_TIMEOUT_SECONDS
    ) -> None:
        super().__init__(address, token, request_timeout)
        self._headers[FORMATS_HEADER] = FORMATS

    def get_members(self) -> RosterView:
        return self._get_json("/v1/members", RosterView)

    def list_expired_updates(self) -> list[Expiry]:
        return self._get_json("/v1/expired-updates", ExpiredUpdateList).updates

    def get_symbol_margin(self, round_number: int) -> SymbolMargin:
        return self._get_json(f"/v1/rounds/{round_number}/symbols", SymbolMargin)

    def restore_round(self, round_number: int) -> bool:
        """Decode a round from its symbols. Return False if it has a holder. Raises UnavailableError."""
        response = self._send_request("POST", f"/v1/rounds/{round_number}/restore", b"")
        return self._decode_response(response, Restoration).is_restored

    def get_genesis(self) -> Genesis:
        """Return the fleet's genesis, with the peer's current ledger as its checkpoint."""
        return self._exchange_msgpack("/v1/ledger", None, Genesis)

    def get_ledger(self) -> Ledger:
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

    def _post_msgpack(self, target: str, body: object) -> bytes:
        check_formats(FORMATS, self.get_status().formats)  # A peer before 0.3.0 ignores FORMATS_HEADER.
        return self._send_request("POST", target, msgspec.msgpack.encode(body))

    def _exchange_msgpack(self, target: str, body: object, response_type: type[ResultT]) -> ResultT:
        """POST body, or GET if it is None."""
        response = self._send_request("GET", target) if body is None else self._post_msgpack(target, body)
        try:
            return msgspec.msgpack.decode(response, type=response_type)
        except (ValueError, msgspec.DecodeError) as error:
            self._check_release()
            raise HubfleetError(f"the peer at {self.address} sent an invalid answer: {error}") from None
