"""The networks that a fleet can run on: loopback, or shaped and partitionable namespaces."""
