"""Why a roster change is refused. After any of these errors, the change has not been committed."""

from hubfleet.errors import HubfleetError


class InvalidSignatureError(HubfleetError):
    code = "invalid_signature"
    http_status = 403


class ChangeRefusedError(HubfleetError):
    """The change is invalid, has expired, lost to another one, or would leave no live majority."""

    code = "change_refused"
    http_status = 409
