"""The detection of forks, and the recovery from a fork or a lost majority."""
