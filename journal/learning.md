# Does the fleet learn as well as a central server?

## Protocol, fixed before any run
- 200 real peer processes in the 20 sites of `sites-200.csv`, true link rates, default timeouts, 50,000 parameters.
- Seeds 1, 2 and 3, which select the initial model, the images and the victims of the faults. Seed 0 is for debugging.
- 60 rounds. F1 in round 15; F2 in round 30, 40% of the peers for 5 rounds; F3 in round 45, 30% for 5 rounds.
- The figure is the accuracy and the defect recall of **the model of round 60** on 10,000 balanced images from 20 sites
  outside the fleet, minus that of centralized federated averaging with the same seed and no fault. Each seed must be
  within 0.5 points in either direction, or 1 point with faults.
- Every run is reported.
