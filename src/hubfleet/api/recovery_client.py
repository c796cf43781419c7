"""RecoveryClient, the name under which docs/recovery.md documents AdminClient."""

from hubfleet.api.admin_client import AdminClient

RecoveryClient = AdminClient
