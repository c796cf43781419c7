"""Runs one fleet on several machines, and merges their records into one history. See testbed/README.md."""
