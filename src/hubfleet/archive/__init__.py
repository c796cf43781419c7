"""The erasure-code symbols of saved rounds, which outlive the loss of any minority of the peers (rule S9)."""
