"""Turns an inventory into a fleet: credentials, the first roster and one directory per peer."""
