"""One instance of Paxos per round, and recovery after a start."""
