# A twin from an earlier release outlives the upgrade

**Found by** testers, in the fix for [pre-upgrade-backup-runs-twice](pre-upgrade-backup-runs-twice.md).

**How it showed.** A site was restored or recovered before it spoke protocol version 3, and had run a stale copy since. The upgrade left both. When either whole site next restarted, it gave way if the other's epoch was higher, even if that was a twin which had been erased.
Through the site that erased the twin, the real desktop could not be found. A restore from backups that were made during a rolling upgrade left twins too.

**Cause.** Version 2 holds no stale copy back, so that takes epochs like the real one.

**Fix.** Rule N6. The review at an upgrade only records that another site has the name, and a desktop with such a record gives way to no epoch. The two sites then compare moves.
A desktop is stale if the other left its site after it last arrived there: one ledger cannot have had both, so that ledger went back. Both times are by that site's clocks, and a move that both have counts for nothing. The stale one is set aside, and the other is announced in a higher epoch.
An erasure now says whether its site had ruled a twin out, and no other stops a desktop.

Two fixes by epochs alone [gave up](upgrade-surrenders-real-desktop.md) and [erased](upgrade-erases-real-desktop.md) the real desktop. Raising one desktop's epoch before knowing which is real would send users to the twin.

**Cost.** A cluster that comes from version 2 boots nothing until all its sites are up. There are two new ledger commands. The rule has no model.

**Three cases were left,** each for want of a fact that a site in version 2 never stored or sends.

| Case | What became of it |
|---|---|
| A twin begins at a site in version 2 after the real one's site has been upgraded, and that whole site restarts before the other is upgraded | It went with version 2, which no node of this release talks to |
| The move that tells them apart is no longer among the last 12, or the stale copy has left and come back. Both ran, under an alarm | Each site sends its own exit with its question, so the answer can say that the other has not been shown stale either. Only then are both stopped, until an operator has deleted one. Stopping at the first answer would have stopped a real desktop whose twin was about to give way. It costs the memory of both |
| A site is restored from before a desktop left, and was erased elsewhere in version 2. It ran it again, since a twin's erasure looks the same | The review at the upgrade has by then raised a real desktop above any erased twin. So every later review takes an erasure in a later epoch for the desktop's own, and sets the disk aside |

With a backup from version 2 itself, the ledger in the last case is byte for byte that of a real desktop whose site is upgraded. So that desktop is stopped with its disk, until an operator starts or erases it.

A stale copy from such a backup also used to boot before the sites had compared. Now nothing boots from a ledger of version 2 until every site has answered, and any twin has been settled.

**Test.** `twins_test.go` in `internal/control/ledger` and in `internal/lab/sim`.
