# The limit of denied dials hid a running member from a survey

- **Found by** CI: `test_mistaken_recovery_of_a_cut_off_minority_is_undone_without_loss[6-False-True]`, simulated.
- **How it showed.** `recover` refused with "survivors have links to p5, which did not answer this peer", although p5 was reachable.
- **Cause.** A locked-out peer stops dialling after 6 denials. A survey reset that count, but then caused 6 denials itself: three members of the mistaken recovery, asked twice. The later dial to p5 never started.
- **Fix.** The limit does not apply while `poll_members` runs, which serves both the recovery and the founding. The count restarts at its end.
- **Cost.** A survey on a locked-out box dials every member, as one on any other box does. **Test.** That test, unchanged.
