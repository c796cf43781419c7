"""Tensor layout and the arithmetic of aggregation."""
