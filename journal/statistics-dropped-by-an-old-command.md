# The command of 0.2.4 drops a fleet's list of statistics (open)

- **Found by** an independent test of the upgrade, with the operator's command upgraded first.
- **How it shows.** A later `init` provisions boxes that still run 0.2.4, so `members add` needs the command of 0.2.4. After the upgrade, `hubfleet tensors` differs on the added boxes.
  With late updates they compute another model, so rounds of 3 s took 15 to 180 s, and `status` blamed sound peers. A commit still needs a quorum of equal hashes.
- **Cause.** That command omits the unknown field `Genesis.statistics`, without which a peer classifies by names and shapes only. No record covers the list.
- **Not fixed.** Computing the list again from `initial.safetensors` would change it in every fleet that 0.2.4 founded, and would differ from that of an `init` with store version 3. A list in the record is a new format.
- **Test.** `test_directory_from_an_earlier_command_has_the_statistics_of_its_fleet`, expected to fail.
- **Later.** Peers [compare a digest](declared-kinds.md#contradictions) on each link, and `status` names the box and `members replace`. The test passes.
