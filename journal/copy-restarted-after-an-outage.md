# The copy of an update restarted at another peer after an outage

**Found by** a fault test, after a change to the downloads had shifted its timing: a box alone in its site needs 400 s for one copy, and its link fails for 31 s after every 70 s.

**How it showed.** After 12 outages the update had no second copy. The test had passed by luck before.

**Cause.** A retry prefers the peer that has part of the copy, and waits while the link is down. But the last resort, a forwarded copy to each hub in turn, ran during that wait.
It was usually the first attempt to get through, and began again at block 0.

**Fix.** The last resort prefers the partial copy by the same rule, with forwarded probes.

**What remains.** The trace also showed a backup that displaced a resumed copy, although the sender's own link was the bottleneck. That was not changed.

**Test.** `test_upload_resumes_after_each_outage[31.0-whole copy]`.
