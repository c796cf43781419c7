"""One checker per promise, and one for fencing. They use only Peer's public methods and the disks."""
