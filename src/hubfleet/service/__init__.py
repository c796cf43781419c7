"""One peer as an operating system process: core, trainer and HTTP API."""
