# A move waited on "overtaken by a later change"

**Found by** a tester.

**How it showed.** A desktop was resized, and its site was then restored from before that. Every move to its standby's site waited with that reason, and failed after 10 minutes. That lasted until the desktop's next boot.

A tester met it again after `declare-lost`, with a resized desktop that resumed from a cutover in doubt.

**Cause.** A sender greeted with the sighting that the desktop had early in its epoch. A review, the end of a doubt about a lost site, and a twin's going all raise the sighting within an epoch, and tell other sites. The standby's site then took the greeting for a late one. It refuses those if they would change the desktop's size, are from before a deletion, or concern a desktop that it has as lost. The simulation's sender reads the record afresh, and so never met this.

**Fix.** Each greeting has the present sighting. A site that still refuses one says what it knows of the desktop.

**What is left.** A stale twin is rightly refused, and its move fails after 10 minutes. So is a desktop whose site was restored in protocol version 2 to before a resize or a deletion, until its epochs have caught up.

**Cost.** None.

**Test.** `TestADesktopWhoseResizeARestoreHasUndoneStillMovesToItsStandby` on real nodes.
