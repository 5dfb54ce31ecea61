# A move waited on "overtaken by a later change"

**Found by** a tester.

**How it showed.** A desktop was resized, and its site was then restored from before that. Every move to its standby's site waited with that reason, and failed after 10 minutes. That lasted until the desktop's next boot.

A tester met it again after `declare-lost`, with a resized desktop that resumed from a cutover in doubt.

**Cause.** A sender greeted with the sighting that the desktop had early in its epoch. A review, the end of a doubt about a lost site, and a twin's going all raise the sighting within an epoch, and tell other sites. The standby's site then took the greeting for a late one. It refuses those if they would change the desktop's size, are from before a deletion, or concern a desktop that it has as lost. The simulation's sender reads the record afresh, and so never met this.

**Fix.** Each greeting has the present sighting. A site that still refuses one says what it knows of the desktop.

**Second fix.** That left a desktop whose site was restored in protocol version 2, which held no review, to before a resize or a deletion. It was refused until its epochs had caught up. The test for it showed that no other site could find it either.
A node that meets an offer or an answer which is behind what it knows of the same site now says so, and the owner's ledger raises the desktop above that. A refusal alone would have carried the news only to a move. A stale twin is still rightly refused, since its ledger has the other on record.

**Cost.** One datagram in answer to an offer that is merely late. The desktop's checkpoints are set aside, as after any restore.

**Test.** `TestADesktopWhoseResizeARestoreHasUndoneStillMovesToItsStandby` on real nodes, and `TestADesktopThatWasRestoredWithNoReviewStillMovesToItsStandbysSite` in the simulation.
