# Votes that pass through a slow site delay a commit

- **Found by** seed 3 of the row `slow-site-stated-rate-true`, from bb2bfd2 on: one gap of 17.01 s, with a limit of 17 s. Before that commit, the longest was 16.55 s.
- **Cause.** In that round, the broadcast tree reached two fast sites through the site of 400 kbit/s, and one got the proposal only from the delayed broadcast, after 0.55 s.
- **Fixed** by making [such a site](thin-sites.md) a leaf of the tree. The seed is required again, with the same limit.
