"""The hubfleet command."""
