"""An update from its acknowledgement to its outcome: its replicas, their repair and its expiry."""
