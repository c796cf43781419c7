"""One peer: its start-up, and its interface for the API, the trainer and the simulator."""
