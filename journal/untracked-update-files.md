# The copy of another peer's update could stay on disk without an entry

- **Found by** reading `remove_partial_copies`, and shown in the simulator. The file kept its space until a restart, which loaded a copy that no hand-over had seen.
- **Cause.** A copy that a drain removed during its last write still got its final name, and the file of an open update is never deleted. A failed fsync of `updates/` left such a file too, since only own updates were tracked then.
- **Fix.** A removed copy keeps its temporary name, and is deleted. A file whose directory fsync has failed is tracked whoever owns it.
- **Cost.** One more directory fsync for each attempt to load such a file.
- **Tests.** `test_copy_that_a_drain_removes_during_its_last_write_leaves_no_file` and the one after it.
