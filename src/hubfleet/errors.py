"""Errors that reach users. Each has the code and the status that the HTTP API answers with."""


class HubfleetError(Exception):
    code = "error"
    http_status = 500


class ConfigurationError(HubfleetError):
    """A file or option given by the operator is wrong."""

    code = "invalid_configuration"
    http_status = 400


class NotFoundError(HubfleetError):
    code = "not_found"
    http_status = 404


class ConflictError(HubfleetError):
    """The peer knows of other content for the same base round."""

    code = "conflict"
    http_status = 409


class InvalidUpdateError(HubfleetError):
    code = "invalid_update"
    http_status = 422


class UnavailableError(HubfleetError):
    """The request cannot be served now. A retry is safe."""

    code = "unavailable"
    http_status = 503


class PrunedError(HubfleetError):
    """An operator has removed the round with `hubfleet prune`. A retry cannot succeed."""

    code = "pruned"
    http_status = 410


class ApiConnectionError(UnavailableError):
    """The peer gave no answer, so the failure says nothing about what was requested."""
