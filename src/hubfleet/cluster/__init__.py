"""The local launcher: many peer processes on one machine."""
