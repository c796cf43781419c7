# Does `compact` learn as well as `exact`?

## Protocol, fixed before any run
- Real peer processes. Seeds 1, 2 and 3; seed 0 is for debugging. Every run is reported.
- **The score is the mean test accuracy of the last 10 rounds.** The figure is `compact` minus `exact` with the same seed, data and faults.
  The target is 0.3 points, for each seed and for their mean. Beside it stand the range of `exact` over the seeds, and the gain of the last 10 rounds over the 10 before.
- Built-in task: the 24 peers of `sites-24.csv`, 200 rounds, F1 to F3 in rounds 50, 100 and 150, 10,000 test images.
- ResNet: the first three stages of a pretrained ResNet-18, 9 peers in 4 sites, SGD with a cosine decay to zero, all 10,000 test images. F1 to F3 at a quarter,
  a half and three quarters of the rounds. The same without faults with `server_momentum` 0.9 and the same learning rate.
- Language model: a transformer with a tied embedding, trained from scratch with Adam and the same decay, on the same 9 peers. Its test loss is reported too.
- The noise floor is `exact` minus plain averaging in one process, which differ by float32 rounding and by any clipping.
- Coarser steps: all four step ratios of `codec/quantization.py` times 2 and times 4.
- The round count of the PyTorch tasks is the most that the machine's time allows, and is chosen from the timing of seed 0.

No GPU was available. Before the first run of a PyTorch task with these seeds, the protocol was therefore cut to what a few cores can do:
one stage of the ResNet, a transformer of width 64, and 48 rounds.
