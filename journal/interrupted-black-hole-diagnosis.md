# One timeout was taken for a wrong MTU

- **Found by** independent tests with uplinks of 200 kbit/s, and the promise check's `slow_upload_outages` and `dissemination_outages`. They logged `check the MTU of the path` with equal MTUs.
- **Cause.** The control connection was tested before and after the 5 s of the padded probe, but not during them. A pause of either process or an outage in that time passed for a black hole.
  So did two random losses: in a traced run, the probe's connection had a retransmission timeout of 1.5 s, and its full segment had already been acknowledged.
- **Fix.** The probe's timeout is four empty probes on the control connection, 1.25 s apart, and then four bursts. Each must be on time and without a loss, and the padded probe counts until the verdict.
- **What failed.** Bursts from the start, and a second padded probe: on a simulated downlink of 50 kbit/s they failed `lagging-peer-control-traffic` on 3 of 6 seeds.
- **Result.** On real sockets behind 600 kbit/s with 16 other flows, 6 of 70 diagnoses cut the path before, and 0 of 245 after.
- **Cost.** A diagnosis whose probe is not answered in 5 s sends up to 12 KB each way instead of 3, and takes seven more round trips. It ends at the first burst that is late or that the diagnosing peer retransmits.
  A black hole on a path that also loses packets needs more diagnoses: by calculation, one succeeds with a probability of 55% at a loss of 1%, and 5% at 5%.
- **Test.** `test_interruption_of_a_diagnosis_is_no_black_hole`.
