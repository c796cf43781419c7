"""Epidemic spread of models, and the archive of saved rounds."""
