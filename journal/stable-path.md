# The stable path

## Problem

`data/model.safetensors` was a hard link to the store's copy of the round, which cost no write. It also gave the user the only copy.
On 58b758e, with real processes (`tests/cluster/test_latest_model.py`):

- Writing an older model to the path on all 5 boxes left the latest round with 0 holders. If they were stopped, all 5 were fenced.
- On overlayfs a mapped model changed under its reader. The store reuses obsolete files, and asks for a write lease to learn whether one is
  in use. A mapping whose descriptor is closed holds only the file of the upper layer, so the lease is granted.

## Options

| option | why not |
| --- | --- |
| Keep the link, with mode 0444 | Root ignores the mode, and operators copy as root |
| Keep the link, with the immutable attribute | Needs `CAP_LINUX_IMMUTABLE`, which the service lacks, and blocks the atomic rename |
| A symbolic link | `cp` follows it |
| A reflink | ext4 and tmpfs have none, so the copy is needed anyway |
| **A new file for each model** | Chosen |

The copy is written from the verified model, which is normally still in memory, after the round is held. It is fsynced, since an inference program
may read it after a power loss, before the peer starts. A round that leaves the model unchanged writes nothing, unless the file no longer matches.
The store also never reuses a file that other users may read, which covers the last file that 0.2.4 published.

The cost is one more model written per box and round. It can go only if the store stops keeping each round as a whole file.
