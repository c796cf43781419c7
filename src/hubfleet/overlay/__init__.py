"""Long-lived links and the Elevator hub election."""
