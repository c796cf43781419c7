"""Scenarios for what the manual promises beside P1 to P5. Every check applies to them too."""
