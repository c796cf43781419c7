# Newer batches delayed a site's oldest one

- **Found by** the promise check (finding 38: a batch took 72 s, and two newer ones overtook it), and by the rows `slow-site-stated-rate-*` on some seeds.
- **Cause.** A peer's batches shared its uplink equally, so all finished late, the one that expires first included.
- **Fix.** The pacer serves the oldest base round first. It is an order and no lock, so a batch whose holder hangs blocks no other.
- **The same mistake.** When one vector of a peer had left a slow relay, the peer's other batches each waited two more rounds there (`relay-port-slow-after-acknowledgement`). They now leave too.
- **Cost.** Batches on different peers of a site still share its uplink.
- **Tests.** `test_lowest_order_is_served_first`, and those rows.
