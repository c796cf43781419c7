"""Benchmarks on real peer processes. Each verifies the result that it times."""
