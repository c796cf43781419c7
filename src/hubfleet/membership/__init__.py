"""The bootstrap of a fleet, and the signed changes of its roster."""
