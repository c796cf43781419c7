# The limits on 1,000 peers

## Questions

One machine holds about 100 peers with an 80 MB model, so both need separate machines.

1. Does the default precision, `exact`, keep the promises with 80 MB while 30% of 1,000 peers lose power and restart, on shaped links with half of the sites behind NAT?
2. On the same links, do the operator's commands work, `members add`, `prune` and `pause` included, and does a backlog of 8 updates per box drain with every update exactly once?
3. Release 0.6.0 measures thin links and limits dials. Does that misjudge a site or cost speed in a large fleet that is short of CPU, and does `grey-400` meet its limit?
