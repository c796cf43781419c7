"""Runs fleets of real peer processes under faults, checks the recorded history and measures it."""
