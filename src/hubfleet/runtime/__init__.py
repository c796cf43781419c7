"""Task ownership, timers and byte types shared by every layer."""
