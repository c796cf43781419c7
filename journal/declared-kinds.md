# Statistics and tied tensors are declared

## Problem

Release 0.3.0 guessed both from the values of round 0, with eight rules and two exceptions. Each rule had been added for a model that the earlier ones got wrong
([constant ties](constant-tied-tensors.md), [zeros](nameless-zero-statistics.md)), and three cases stayed open, because one file can need opposite treatments.
A fourth came from `torch.nn.utils.prune`, whose buffer `weight_mask` has the word `weight`.

Five real peers trained a pruned bfloat16 autoencoder with BatchNorm and a transposed tie. Each set half of the mask to 0, and one was two rounds late:

| round 0 | lowest mask value after the late update | the tie after round 1 |
| --- | --- | --- |
| Release 0.3.0 | -0.116 | differs |
| Now, from `save_file` | 0, by its name | differs, and `status` warns |
| Now, from `save_initial_model` | 0 | equal in all 10 rounds |

## Where the declaration is

| option | result |
| --- | --- |
| A second file for `init` | It would not follow `hubfleet export` into the next fleet |
| Several metadata keys | Not tried: safetensors keeps them in a hash map, so their order in the file is not defined |
| **One metadata key with JSON** | Chosen. Every round has the header of round 0 |
| Let `--statistics` rewrite the header | The hash of round 0 would differ from that of the user's file |

`init` stores the result in the genesis, and peers never parse the metadata. So an older fleet keeps its results, whatever its header holds. Fleets of release 0.2.4 store no
list, and keep their rule. It gave the same lists as release 0.3.0 for 20,000 random headers, of which 8,806 had statistics.

## Without a declaration

The first version used no values at all. Three real peers then measured a variance of 0.05, one of them a round late, in nine undeclared models that follow the manual of release 0.3.0:

| rule for a tensor without a telling name | result |
| --- | --- |
| The last two of four equal vectors in a list, as in a Keras BatchNorm | 7 of 9 variances became -0.17: BatchNorm without a scale or a counter, `norm.ema_var`, `norm.sigma2` and others |
| A vector after another of its shape, as for a fleet of release 0.2.4 | Not run. It misses the two lone variances, and would take two signed vectors, such as an LSTM's biases, for statistics |
| **Whatever could be a variance by its values, with its mean** | Chosen. All 9 are 0.05, as in release 0.3.0 |

The rules that guessed a tie between a named tensor and another stay deleted. Those had the exceptions.

## Ties

| option | result |
| --- | --- |
| Store a tied tensor once | `load_state_dict(strict=True)` fails on an exported file |
| Permute the dither of a transposed view | It leaves the groups of 8-bit batches, and every other kind of view |
| Each alias as a view of one source tensor | It cannot describe two slices that partly overlap, or a source in `channels_last` |
| **Each tensor as an offset and strides in a storage. The first one's result is copied to the others** | Chosen |

That copy would silently drop a delta that only the second name has, so such an update is refused. The `noop` trainer draws noise for each name, and gets the copy before it submits.

CPU milliseconds for two tensors of 10M values, median of 3 in one process:

| | check of an update | applying the delta | verifying the model |
| --- | --- | --- | --- |
| float32, undeclared | 8 | 45 | 32 |
| float32, tied | 34 | 79 | 71 |
| float32, transposed | 91 | 143 | 170 |
| bfloat16, undeclared | 11 | 289 | 161 |
| bfloat16, transposed | 91 | 345 | 248 |

`save_initial_model` and `init` took 0.4 and 1.0 s for ResNet-50 (106 statistics), and 1.4 and 2.9 s for DistilGPT2 (241 MB, a tied embedding).

## Contradictions

A trainer that contradicts the fleet gets a warning, and the fleet stays `healthy`. An error would stop, and `degraded` would mark for good, every older fleet whose
module has a constant buffer, for which the kind has no effect.

No record covers the kinds, so each link carries their digest. A peer with a stored list ignores a neighbour without one, since [only an old command](statistics-dropped-by-an-old-command.md) drops
it. Otherwise the neighbours of a wrong box would be named too.

## The rules without a declaration

Without a declaration, the first rule that applies decides.

| floating-point tensor | kind |
| --- | --- |
| Its name's last part has `running_` or `moving_`, ends in `_mask`, or is `mask`, `mean`, `var`, `variance`, `min_val` or `max_val` | statistic |
| That part is `w`, or has the word `weight`, `bias`, `kernel`, `gamma`, `beta`, `scale` or `embedding` | parameter |
| In the order of the names, it is the mean or the variance of a PyTorch BatchNorm: weight, bias, mean, variance, integer counter | statistic |
| It could be a variance: a vector without negative values that is not all zeros, such a tensor of any shape after its mean, or a vector of zeros after another | statistic |
| It precedes such a variance with the same shape, or equals either of them | statistic |
| Anything else | parameter |

The first two rules skip a numbered list, such as `weight_0`, `weight_1` and so on. There a LayerNorm's scale looks like a variance, so pass `names` to `FlowerTrainer`. In a fleet from release 0.2.4 or earlier, masks are parameters,
and any unnamed vector that follows one of its shape is a statistic.
