# Disk: durable writes with many peers on one file system

## Problem
Per round, each of 1,000 peers creates, writes, fsyncs and later removes three 4 MB files, and replaces about
four small files (temporary file, fsync, rename, directory fsync). On one machine they share one disk.

All figures are from real processes: `python experiments/disk_options.py /tmp`, 24 writers, options timed
alternately, two sets of 3 runs. The machine is a 32-core AMD EPYC VM with other jobs running. Its disk is
virtual, with **ext4 without a journal, mounted with `discard`**. A journaled file system or a physical disk
may rank the options differently.

## Large files
Elapsed milliseconds per 4 MiB file, which equal seconds per 1,000 files. Each file is also renamed, its
directory is fsynced, and it is removed later.

| option | first set | second set | system CPU per file, ms |
| --- | --- | --- | --- |
| **new file, fsync** (chosen) | 2.8, 3.2, 3.2 | 3.4, 2.2, 3.3 | 3.9 to 9.8 |
| `fdatasync` | 3.1, 2.5, 3.4 | 3.3, 2.4, 3.9 | 3.8 to 8.1 |
| `fallocate` first | 3.1, 2.7, 3.3 | 3.4, 2.4, 3.4 | 3.6 to 5.4 |
| `O_DIRECT` from an aligned buffer | 3.7, 3.6, 4.7 | 4.4, 3.3, 4.1 | 1.9 to 3.0 |
| `O_DIRECT` with a copy to align | 4.0, 3.9, 4.9 | 4.5, 3.6, 5.2 | 3.1 to 4.4 |
| new file, never removed | not run | 2.7, 2.9, 2.6 | 17 to 28 |
| overwrite an obsolete file | 1.4, 1.1, 1.8 | 1.7, 1.5, 1.3 | 2.2 to 4.1 |
| overwrite with `O_DIRECT` | 2.1, 2.0, 2.8 | 2.6, 1.8, 1.9 | 1.3 to 2.5 |

- `fdatasync` and `fallocate` gain nothing. A new file's size and extents must be written either way.
- `O_DIRECT` saves CPU, but takes longer, and later reads would miss the page cache.
- Removal was suspected because of `discard`, but never removing is about as slow, and uses far more CPU.
- **Overwriting an obsolete file halves the time**: about 4.5 s in place of 9.5 s for a round's 3,000 files
  (computed from the medians).

Reuse is not hidden inside `LocalDisk`. `create` promises an empty file with a new identity, and truncating
a recycled file would free the blocks whose reuse is the gain. A caller that knows the size and verifies the
content can do it with the existing interface: `rename` an obsolete file of the same size to a scratch name,
`sync_directory` on its old directory, `write` all of it, `sync_file`, and `rename` again. The directory sync
keeps a power loss from restoring the old name with new content. The benchmark renames within one directory
and does not include that extra sync.

## Small files
Elapsed milliseconds per 2,000-byte file.

| option | first set | second set | system CPU per file, ms |
| --- | --- | --- | --- |
| **temporary file, fsync, rename, directory fsync** (chosen) | 0.18, 0.30, 0.40 | 0.13, 0.29, 0.20 | 0.4 to 4.5 |
| the same with `fdatasync` | 0.25, 0.33, 0.39 | 0.16, 0.31, 0.27 | 0.4 to 4.9 |
| overwrite in place, `fdatasync` | 0.06, 0.07, 0.06 | 0.04, 0.09, 0.06 | 0.2 to 1.5 |

Overwriting in place is about 4 times faster, or 0.7 s of a 1,000-peer round (computed). It is not atomic, so
it needs two checksummed slots, and after a damaged newest slot the older one would look like a valid state
although it lacks a promise. It was not adopted.

## Threads
CPU per call of an empty function, six alternating runs:

| option | µs |
| --- | --- |
| **`WorkerPool`**: a `SimpleQueue` and `call_soon_threadsafe` (chosen) | 72, 70, 64, 27, 66, 42 |
| `run_in_executor` | 107, 101, 96, 62, 85, 89 |

The pool starts a thread only when all are busy, up to 4. The default executor allows 32 per peer here.

## File identity
The identity is the inode number and the inode generation (`FS_IOC_GETVERSION`). ext4 reuses inode numbers,
so the number alone would miss a file that was deleted and restored from a backup. `st_dev` can change at a
reboot and `st_ctime` changes with `chown`, so either would fence a healthy peer. On file systems without
generations the identity is the inode number alone, which is weaker. A backup made of hard links keeps the
identity on any file system.

## Reuse, as built
With 200 real peers the machine wrote about 1.1 GB/s and was half idle in I/O wait, so `SpareFiles` now keeps one obsolete model
and two obsolete updates per peer. One run each, 1M floats, other jobs running: about 2.0 s per round before, 1.6 s after.
A relay's copies of its children's updates are still mostly new files, since the role rotates.

The first version synced only the directory that the file left. In 8 or more of 10,000 simulator seeds a power loss undid the rename
and brought the old name back with new content, so both directories are synced. A file with a second hard link is never reused.

Later changes to the number of spare files, the renames and the order of the syncs are in [round-speed.md](round-speed.md).

## A disk that hangs
The third promise check froze the file systems of 2 or 3 of 9 peers. A hung write raises no error, so those peers answered each roll call from
memory and stayed hubs, relays and second holders. Half of the rounds were empty, and healthy peers got no acknowledgement for minutes.

A write of the state file that takes 30 s, or five failure timeouts if that is longer, now counts as a storage error, which a full disk already
was. A slow write of a vector only starts a write of the state file. Timing the large writes themselves was rejected: a relay on slow flash
syncs up to nine models at once, and refusing its senders would pass the same load to the next relay. With two hung hubs, every healthy peer
was included again within 67 s (real processes, one run).
