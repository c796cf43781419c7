# Rare failures of two cluster tests

**Found by** single failures in full test runs, and by pausing the processes of a test.

| test | how it showed | cause | change |
| --- | --- | --- | --- |
| `test_restored_peer_is_fenced` | Once, without a log. Pausing the two lagging peers for 3 s at their start fails the case `original_moved_back`, and no other. | The test started all three together. An original that reaches no peer for 2.6 s reports its round as `isolated`, as rule S8 requires, and the test expected no round. That this was the one failure is inferred. | The lagging peers start first. The assertions are unchanged. |
| `test_survivors_continue_and_a_returning_majority_halts` | An update never committed | `verify_history` left the updates of its own extra rounds pending, and the test then destroyed both holders of one. | It commits those too, with skips instead of new updates. |
| The same, with pauses | The audit found 2 of 3 holders | One of the 3 survivors was paused for longer than the timeout, and a silent holder confirms no copy. | None. The test pauses no peer. |
