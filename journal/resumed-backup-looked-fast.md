# A nearly finished copy was abandoned for a backup that only looked fast

All figures are simulated.

- **Found by** the suite, when an unrelated change of the records shifted the timing of `test_upload_resumes_after_each_outage`.
- **Cause.** A slow copy starts a backup to another peer, and the one that is projected to finish first continues. The chunks that the backup's target held from earlier attempts counted as sent in its first seconds.
  So a copy with 54 of 77 blocks was left for one with 7, on the same uplink.
- **Fix.** A copy's progress starts from what the offer's reply lacks.
- **Wrong guess.** That the backup should not start while another vector shares the uplink. Seeds 0, 6 and 7 then needed 13, 9 and 12 periods of 70 s, against 14, 10 and 12 before. With the fix they need 10, 8 and 9.
- **Elsewhere.** A shard's progress decides only whether its owner is overdue, from its total duration.
- **Cost.** None. The backups themselves still take about a tenth of such a link.
- **Tests.** That test, and `tests/unit/core/test_resumed_progress.py`.
