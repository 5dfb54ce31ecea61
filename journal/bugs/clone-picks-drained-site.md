# `snapshot clone` was refused if it picked a node at a drained site

**Found by** a tester of release 6.

**How it showed.** Through a node of a drained site the command exited with 3, though the desktop's site had the snapshot. A drained site keeps its snapshots, and takes no new desktop.

**Cause.** A clone is made at the nearest node that has the snapshot.

**Fix.** It passes over drained sites. A first fix went by whether the site had been emptied, which a node learns up to two seconds late. If no other has the snapshot, that is first brought to the desktop's host.

**Cost.** None.

**Test.** `TestASitesDrainWaitsUntilAnotherHasItsNamedSnapshots` on real nodes.
