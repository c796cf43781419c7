"""Thousands of simulated peers with 80 MB transfers, through outages. See journal/simulated-scale.md."""
