# Where the time goes

## Questions
32 cores hold about 100 peers with the 80 MB model, and the simulator has no CPU cost. So only separate machines can answer these:

1. How long is a back-to-back round of `sites-4000` with 80 MB in `compact`, at 4 peers per core? Which phase is furthest from the hardware's limit, and is it computing, the tail or waiting?
2. What is the update latency of that fleet at the 300 s period, with 6 to 66 s of training?
3. With 1 MB, does a round of 10,000 peers take at most 1.5 times that of 4,000, and does any role's cost grow faster than the square root of the fleet?

4 peers per core need 125 machines of 8 cores, which is the smallest cluster for the first two.
