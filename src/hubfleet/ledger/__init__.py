"""Committed state: the roster, round records and update states."""
