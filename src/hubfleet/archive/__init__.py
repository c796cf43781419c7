"""The replicas and the erasure-code symbols of saved rounds (rule S9)."""
