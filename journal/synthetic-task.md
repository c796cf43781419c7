# The synthetic task

## Problem
The default trainer has to show that the fleet learns, and that federation is worth it, within ten rounds. It must
also be cheap enough for 1,000 peers on one machine: about 100 ms and a few MB per fit, at any `--parameters`.

## Choices
- **A perceptron on 16x16 images, not a CNN.** Its fit is a few matrix products, which NumPy does at BLAS speed. One
  width gives any size from 1,073 parameters up. The PyTorch example uses the same images at 32x32.
- **A balanced test set.** Nine wheels in ten are intact, so on the true mix an untrained "always intact" scores 0.9
  and nothing visibly rises. The test images come from 20 sites outside the fleet and are the same on every peer.
- **Defect mix 68/30/1/1, rotated by the number in the site's name.** Four sites then cover all four defects. With a
  hash of the name, four sites would have four different common defects in only 9% of namings (4!/4^4).
- **New images each round, seeded by peer and round.** Nothing is stored, and a restarted peer produces the same update.
- **No model-sized gradient.** Weights are updated in blocks of rows, and the norm for clipping comes from two 32x32
  Gram matrices per layer. A fit allocates 5.0 MB at 1M parameters and 84 MB at 20M, including its copy of the model.

## Results
Federated averaging in one process, 20 peers in 4 sites, held-out accuracy, chance 0.2. "Alone" is the range over the
four sites when each averages only its own 5 peers. Three seeds (initial model and images).

| parameters | rounds | fleet | alone |
| --- | --- | --- | --- |
| 1M | 10 | 0.71, 0.72, 0.74 | 0.46 to 0.63 |
| 1M | 30 (one seed) | 0.88 | 0.59 to 0.68 |
| 2,000 | 10 | 0.75, 0.60, 0.65 | 0.35 to 0.57 |

At 2,000 parameters (7 hidden units) the result depends on the seed: in the worst, the fleet led the best site by only
0.03. Use 1M for comparisons. With real processes, `cluster up --rounds 10` went from 0.17 to 0.72.

CPU time of one fit on a shared AMD EPYC VM: median 54 to 73 ms at 1M (the largest peer about 200 ms), 3 to 5 ms at
2,000, and about 1 s at 20M. `noop` takes 0.3 ms at 1M, since it adds slices of one precomputed noise table.

## What failed
The first version varied zoom and lighting only between sites. Ten rounds looked fine (0.67 to 0.71), but accuracy
levelled off at 0.76 by round 30 and the held-out loss *rose*, from 0.89 to 0.97, with a defect recall of 0.985. The
likely reason is that the model had learned four cameras, and took any other camera's edges for defects. Sites now
differ less, and each image varies about as much as sites do. Round 30 then reached 0.88 with a loss of 0.37. The
price is a smaller lead over a site alone, which had scored 0.23 to 0.53.
