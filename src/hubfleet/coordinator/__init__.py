"""The state machine of a round, and the driver that runs it on the elected peer."""
