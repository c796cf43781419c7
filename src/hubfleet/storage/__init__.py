"""The disk interface and crash-safe files."""
