"""The client of the route behind `hubfleet certificates renew`."""

from collections.abc import Sequence

import msgspec

from hubfleet.api.admin_client import AdminClient
from hubfleet.provisioning.renewal import Outcome, RenewCertificate


class CertificateClient(AdminClient):
    def send_renewal_requests(self, requests: Sequence[RenewCertificate]) -> list[Outcome]:
        response = self._send_request("POST", "/v1/certificates", msgspec.json.encode(requests))
        return self._decode_response(response, list[Outcome])
