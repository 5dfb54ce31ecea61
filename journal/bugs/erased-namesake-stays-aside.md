# An erased desktop's disk stays aside at a site that is half upgraded

**Found by** the check of the promises, in a storm with half the nodes on cf2d4c0. A run that began with one site on cf2d4c0 ended on the same alarm.

**How it shows.** A node was given an old disk, which held copies of two desktops that had since been erased, and whose names had new desktops. It set them aside under an alarm and kept them, while `desktop deleted` listed no copy.

**Cause.** A ledger remembers the IDs of a name's erased desktops only from protocol version 3, since nodes of cf2d4c0 would drop that list. Without it the node cannot tell an erased desktop from one whose name was taken during a recovery, and may delete only on a record. This is read from the code and shown on the ledger alone. The run's own ledger was not looked at.

**Status** open, and no fix was tried. `status` names the folders, and an operator can remove them.

**Test.** `TestACopyThatComesBackIsErasedThoughItsNameHasANewDesktop`.
