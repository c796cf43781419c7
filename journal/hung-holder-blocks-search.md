# A holder's hung disk made other peers answer 503

**Found by** a simulation test of failed disks.

**How it showed.** A read of a saved round through a healthy peer took a minute or answered 503, although 4 holders were intact.

**Cause.** The search waited for each group of requests, and keepalives hold a request to a hung disk open for longer than the whole search may take.

**Fix.** The next group starts once the previous one is overdue. An overdue request still counts if it is answered, and is awaited at the end only while there are too few
results. A holder that knows that its disk hangs refuses at once.

**Cost.** `holders` can omit a holder that needs over twice the request timeout to verify its copy, if 3 others have answered.

**Tests.** `test_saved_round_is_served_while_the_disk_of_its_first_holder_hangs`, `test_model_is_read_while_the_disks_of_all_holders_but_the_last_hang`.
