# A rollback that was said to be refused took effect

**Found by** [the check of the promises](../promise-check-of-snapshots.md), seed 48008. No release had it.

**How it shows.** A desktop is deleted while it is being rolled back. `snapshot rollback` ends with exit code 3 and "has been deleted". Once the desktop is restored, its disk is the snapshot's, and nobody was told the name of the snapshot that undoes that.

**Cause.** A deletion rightly does not end a rollback, since the disk is a mixture. But the call waited for the end through a view that refuses deleted desktops.

**Fix.** It waits for the end in any case, and answers with the deleted desktop and both snapshots.
A repeat, as when the host fails too, was still prepared like a new order, and so refused once the desktop or the snapshot was deleted. It now goes straight to the ledger, which knows it. A user's is still refused after the desktop's deletion, since that ends their token.

**Test.** `TestSnapshots`, "are gone back to, and said to be, though the desktop is deleted meanwhile". It failed three times of three before the fix, and its repeats failed before theirs.
