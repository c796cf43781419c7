"""Epidemic dissemination of models, and the archive of saved rounds."""
