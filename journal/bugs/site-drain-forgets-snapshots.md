# A site's drain called it empty while it had a snapshot's only copies

**Found by** a tester of release 6.

**How it showed.** A snapshot had not yet crossed a slow link. `site drain` printed "west is empty", the site was closed, and the snapshot was gone.

**Cause.** No ledger lists snapshots. A node's removal asked its node about them, and a site's drain asked only about layers.

**Fix.** The drain goes through [the inventory](../inventory.md). It waits until two nodes elsewhere have each named snapshot and undo, and the record of deletions. Once the site's desktops have left, those are sent like moves, so the wait also ends while copying ahead is off. It only names scheduled snapshots, and those whose desktop's site is silent or not upgraded.

**Cost.** A drain lasts as long as those snapshots take to cross. Describing it asks every node of the cluster one question, if the site has any snapshot.

**Test.** `TestASitesDrainWaitsUntilAnotherHasItsNamedSnapshots` on real nodes, and `TestASitesDrainWaitsForWhatOthersLackAndNamesWhatTheyMay`.
