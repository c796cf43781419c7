"""What the server and the client of the HTTP API share, beyond the peer's views."""

from typing import Self

import msgspec

from hubfleet.api.formats import FORMATS
from hubfleet.errors import HubfleetError
from hubfleet.updates.expiry_log import Expiry
from hubfleet.views import StatusView

MAX_WAIT_SECONDS = 60.0
"""The longest long poll."""
RECORD_HASH_HEADER = "Hubfleet-Record-Hash"
"""Of a model's response. An update names the value as base_record_hash."""
CONFIG_HEADER = "Hubfleet-Config"
"""Of a model's response: the config for that base round, as JSON."""
OMIT_CONFIG_HEADER = "Hubfleet-Omit-Config"
"""Of a model's request. Store version 7 allowed a config that exceeds a client's limit for CONFIG_HEADER."""


class Status(StatusView, frozen=True, kw_only=True):
    trainer_error: str | None
    """Why the trainer last failed, until it succeeds."""
    formats: str | None = None
    """The store and wire versions of the peer. None from a release before 0.3.0."""

    @classmethod
    def from_view(cls, view: StatusView, trainer_error: str | None, write_error: str | None) -> Self:
        view = msgspec.structs.replace(view, storage_error=view.storage_error or write_error)
        return cls(**msgspec.structs.asdict(view), trainer_error=trainer_error, formats=FORMATS)


class TrainingStart(msgspec.Struct, frozen=True):
    base_round: int | None
    """None if the long poll has ended before the start."""


class HolderList(msgspec.Struct, frozen=True):
    holders: list[str]


class Restoration(msgspec.Struct, frozen=True):
    is_restored: bool
    """False if the round had a holder."""


class HeldUpdateList(msgspec.Struct, frozen=True):
    update_ids: list[str]


class ExpiredUpdateList(msgspec.Struct, frozen=True):
    updates: list[Expiry]


class ReplacedUpdateList(msgspec.Struct, frozen=True):
    update_ids: list[str]
    unreachable: list[str]
    """The members that did not answer. An update that only they held is missing."""


class Acknowledgement(msgspec.Struct, frozen=True):
    update_id: str


class ErrorBody(msgspec.Struct, frozen=True):
    error: str
    message: str


class BadRequestError(HubfleetError):
    code = "bad_request"
    http_status = 400


class UnauthorizedError(HubfleetError):
    code = "unauthorized"
    http_status = 401


class RequestTimeoutError(HubfleetError):
    code = "request_timeout"
    http_status = 408


class BodyTooLargeError(HubfleetError):
    code = "body_too_large"
    http_status = 413
