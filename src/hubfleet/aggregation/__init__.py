"""The data path from a peer's update to the next model."""
