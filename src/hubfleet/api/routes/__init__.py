"""The handlers of the HTTP API, and the parsing and limits that they share."""
