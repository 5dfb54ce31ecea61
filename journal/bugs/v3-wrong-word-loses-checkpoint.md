# A wrong `--not-restored` in protocol version 3 lets a later checkpoint be replaced

**Found by** a second reader of the tests that had changed, in the simulation. A random test had stopped booting such sites before their review, which hid it.

**How it showed.** A desktop rebooted after its site's backup, and a standby took a checkpoint. The site, whose ledger was in version 3, was put back to snapshots. An operator said that it was not restored, before any site had answered. The next checkpoint replaced the one that had the undone writes, and nothing was set aside.

**Cause.** The restored site boots the desktop in the epoch that the lost entries had used. Version 3 has no lineage, and its marks tell a later checkpoint only by an earlier epoch, or by the review's finding. Before version 5 the operator's word ends the hold, so the review takes a sighting in the present epoch for this ledger's own news. 044f7a6 has the same rules, but boots without that word.

**Tried.** Setting a checkpoint aside if it lacks one of the desktop's resumptions, whatever its epoch. That mended 4 of the 13 histories in 360 that failed, and was not kept. Two restores from one backup can make the very same resumption.
The ledger's rules for version 3 cannot change, since older daemons apply the same entries. Refusing the word would leave such a site with no way to boot while another is silent.

**What 7abad894 left.** All of it. It takes a site that has not finished the upgrade before last, and a false word.

**The end of it.** A ledger below protocol version 5 now [only replays and upgrades](../old-ledgers.md), so that case is gone. `TestAnOldLedgerRunsNothingAndRefusesEveryOrder` shows the refusal.
