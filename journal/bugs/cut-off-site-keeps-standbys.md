# A cut-off site stopped its own writes to keep a cache

**Found by** the review of cf2d4c0.

**How it showed.** Standbys' memory filled a site's disks. In touch, they gave way to its own desktops. Cut off, the desktops' writes waited.

**Cause.** A standby whose desktop cannot be found may be the last copy, so all of it was kept. No recovery uses its memory.

**Fix.** Such a standby gives up its memory, and an orphan's goes first.

**Cost.** That memory crosses the uplink again at the next move.

**Test.** `TestASiteThatIsCutOffGivesUpStandbysMemoryAndKeepsTheirCheckpoints` on real nodes.
