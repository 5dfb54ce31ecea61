# A site of protocol version 2 that started on this release took itself for restored

**Found by** CI, once, in `TestEveryStoredFormatStillOpens/cf2d4c0.zip` on crowded cores.

**How it showed.** After a whole cluster started on the new release, a sound standby was set aside as `later`, under an alarm. Nothing was lost.

**Cause.** The first node's join began a failover, and the last node's, 9 ms later, upgraded the ledger. Another site asked for the names in between, and learnt the new epoch. The upgrade's review then heard that epoch back, and took it for one from lost entries (N6).

**Fix.** While such a desktop has yet to boot, a node that has a ledger to upgrade gives the epoch from before the failover. At first it put its answers off for 10 s, which [was too short](late-node-makes-upgrade-a-restore.md).
I rejected believing an epoch that equals the ledger's own. A restored ledger takes the same one again, and its standby's later checkpoint would then be overwritten.

**Cost.** None.

**Test.** `TestASiteOfVersion2ThatIsTheLastToStartOnThisReleaseIsNotTakenForRestored`. My first version only started a node late, and passed, since the others wait for it.
