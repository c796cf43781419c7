"""Measures how well the fleet learns the synthetic task. journal/learning.md has the protocol and the results."""
