"""Thousands of simulated peers with 80 MB transfers, through outages. See docs/scale.md."""
