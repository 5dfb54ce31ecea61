# During an upgrade, a recovery was reported as failed though the desktop ran

**Found by** a tester of the fixes, at 43fa5e86. It was caused by [fac4f91e](repeated-recovery-skips-fence.md).

**How it showed.** The node that held `desktop recover --yes` died. The command said that the desktop was not recovered, and the next list had it running.

**Cause.** To stay away from sites of 044f7a6, the command called one address only.

**Fix.** It calls any node of that upgraded site.

**Cost.** One more call, for the site's addresses.

**Test.** `TestARecoveryInAnUpgradeGoesOnAtAnotherNodeOfItsSite`.
