"""A black-box check of hubfleet's promises."""
