# An erased desktop's disk stays aside at a site that is half upgraded

**Found by** the check of the promises, in a storm with half the nodes on cf2d4c0. A run that began with one site on cf2d4c0 ended on the same alarm.

**How it showed.** A node was given an old disk, which held copies of two desktops that had since been erased, and whose names had new desktops. It set them aside under an alarm and kept them, while `desktop deleted` listed no copy.

**Cause.** A ledger remembered the IDs of a name's erased desktops only from protocol version 3, since nodes of cf2d4c0 would drop that list. Without it the node cannot tell an erased desktop from one whose name was taken during a recovery, and may delete only on a record.

**Fix.** Every node of this release keeps the list in any version, also for the old entries that it replays. No command reads it, so it does no harm that nodes differ, and each ID in it is a real erasure.
Once the site is in version 3, a node that has the ID tells the ledger of any copy that another keeps aside.

**Cost.** Every node looks at its folder `aside` each second while any node of its site has a copy there.

**Status** reported, and not erased, where cf2d4c0 has folded the name's reuse into a snapshot before any node of this release has seen it. Nothing then has the old ID: the record has the new one, and events have only names.
That a name has a new desktop is no proof, since a restored registrar can grant a name twice. `status` and `desktop deleted` name the copies, and an operator can remove them.

**Test.** `internal/control/ledger/namesake_test.go`.
