"""Measures how well the fleet learns the synthetic task. docs/learning.md has the protocol and the results."""
