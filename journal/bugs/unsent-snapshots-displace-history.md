# Snapshots that never left their site displaced those at the other

**Found by** [the check of the promises](../promise-check-of-snapshots.md), seeds 48002 and 48006. No release had it.

**How it shows.** After a site's loss, fewer hourly snapshots are left than the schedule keeps. The check saw five of six. Behind a link that carried none for five periods, the simulation had none of three.

**Cause.** The curator counted every later snapshot that any node had, and had all nodes drop the old ones. An order to drop is a few bytes, and crosses a link that the new snapshots cannot.

**Fix.** A node drops one only for later ones that it has itself, or that two nodes of its site have, or two sites. [The journal](../snapshots-closing.md#which-later-snapshots-count) has the options.

**Test.** `TestSnapshotsThatNeverLeftALostSiteHaveDisplacedNoneElsewhere`, which failed before.
