"""Random faults. A fault is a generator: it changes the fleet, and yields the seconds until its next step."""
