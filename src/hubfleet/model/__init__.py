"""Tensor layout and arithmetic: model files, update vectors and their weighted sums."""
