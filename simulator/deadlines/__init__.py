"""Random fleets for which `init` gives no warning, under the deadlines of promises P4 and P5."""
