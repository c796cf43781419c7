# A lost second copy moved to a neighbour that was known to be slow

- **Found by** the row `failover-with-unacknowledged-update`, once the timing of rounds had changed: no commit for over 60 s, with a limit of 20 s.
- **Cause.** A lone peer that loses its second holder ranks its neighbours by their stated rates. It chose one that had withdrawn from the election for a slow uplink, and the update's last round waited for that upload.
- **Fix.** Neighbours that report a slow link or a fault come last, as they do for downloads.
- **Cost.** None. The standby holders of another peer's update keep their fixed order, which a search needs.
- **Test.** That row.
