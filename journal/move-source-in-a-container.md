# A bind mount hid the source of a move

**Found by** reading `prepare-move`, and reproduced with bind mounts.

**Cause.** A source is a prepared directory with the same state file at the same location, and the location was the path that the process saw. A source that was prepared on the host
and started in a container passed as a destination, so a quorum of them could fork. A renamed directory that was mounted at the same path passed as a source, and waited.
A copy at the same path of another machine was never affected, since its state file has another identity.

**Fix.** The location is the path within the file system, from /proc/self/mountinfo. Without /proc it stays the visible path.

**Cost.** A prepared disk that is mounted at another path now counts as a source too, and needs a quorum of the other peers. Such a disk needs no `prepare-move`.

**Test.** tests/unit/test_disk_location.py.
