"""Checks that detect wrong arithmetic, and the table of the peers that failed them. No I/O."""
