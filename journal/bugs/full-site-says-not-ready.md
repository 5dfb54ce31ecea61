# A move into a site whose disks were all full gave no cause

**Found by** the review of cf2d4c0, in the journal.

**How it showed.** The move said only "its site's ledger or disk is not ready".

**Cause.** That was the keeper's one message for any wait of 3 s for its ledger or its replica.

**Fix.** The keeper says which it is: a full disk, another error of the disk, or no majority.

**Cost.** None.

**Test.** `TestAFullDisk` in lab/e2e now requires the reason to name the lack of space. The ledger's reserve usually lets the move get as far as its layers, so that test seldom meets the new message. `TestANodeSaysWhatKeepsItFromTakingInADisk` in the simulation checks each reason.
