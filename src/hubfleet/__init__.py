"""Peer-to-peer federated training through rotating hubs."""
