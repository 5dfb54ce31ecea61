# `site recover` booted from a spoiled disk without saying so

**Found by** a tester.

**How it showed.** After a power cut one node stayed off, and another came back emptied or restored. The recovery lost acknowledged writes, with the same output as for two sound disks and no alarm, so nobody saved the third.

**Cause.** A failover that an operator had allowed never raised the alarm.

**Fix.** It does if a replica that was read is known to have gone back. The plan cannot say so beforehand, since no replica is read until the ledger runs.

**Cost.** None.

**Test.** `TestARecoveryFromADiskThatIsKnownToBeSpoiledRaisesTheAlarm` in the simulation.
