"""What operators see: the diagnosis of a stall, and the dashboard. The protocol depends on none of it."""
