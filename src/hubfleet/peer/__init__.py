"""The composition root of one peer, and its round driver."""
