"""RecoveryClient, the name under which docs/reference.md documents AdminClient."""

from hubfleet.api.admin_client import AdminClient

RecoveryClient = AdminClient
