"""The weighted sums that turn updates into a round's delta, and their transfer to the hubs."""
