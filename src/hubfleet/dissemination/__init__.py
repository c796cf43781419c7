"""Epidemic dissemination of records, deltas and models."""
