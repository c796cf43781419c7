# An original that a copy had replaced under 0.2.4 voted after the upgrade

**Found by** an independent test of the upgrade on real processes. A peer ran from a plain copy under 0.2.4, and the fleet was upgraded.
The original was then moved back. It voted at once, and three rounds got two models.

**Cause.** Release 0.2.4 has no incarnations, so both stores migrated with incarnation 0.

**Fix.** A store of incarnation 0 saves its [activation](first-registration.md) once a quorum shows that no other store of its peer has one, and registers
that before it votes. The original is inactive, so any peer with that bit fences it. So does [a record of a later promise](rollbacks.md).

| rejected option | reason |
| --- | --- |
| Every migrated store draws an incarnation | Each quorum read and each new link would carry 4,000 entries for good. The bitmap has 500 bytes. |
| Fence a store that migrates after a new round | It fences every box that was off during the upgrade, which can stall a connected majority. |

**Cost.** Store version 4. The first start after the upgrade needs two quorum reads instead of one.

**Limit.** If every other peer of the original's quorum has been off since before the upgrade, these peers hold exactly the files of a bare majority that
upgrades first, which promise P5 requires to commit. That is [the undetectable rollback](rollbacks.md#what-no-protocol-can-do).

**Test.** `test_original_that_a_copy_replaced_under_an_older_release_is_fenced`.
