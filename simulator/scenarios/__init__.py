"""A table of scripted failures, driven and judged through public behaviour only. See simulator/README.md."""
