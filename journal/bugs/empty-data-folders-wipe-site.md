# A site that once started on empty folders deleted its real ones

**Found by** the review of cf2d4c0.

**How it showed.** Three daemons started before their volumes were mounted, and founded an empty ledger. As each volume came back, its node took that ledger for the newer one and deleted every replica.

**Cause.** A missing file stood for a new site, and the sweep deleted whatever the ledger did not list.

**Fix.** A file beside the keys says that the node has served. Such a node waits for a log that has an entry (L4). The sweep deletes only on a record (D7). See [setting-aside.md](../setting-aside.md).

**Cost.** A site whose ledgers are really all gone needs `site recover`.

**Test.** `TestASiteThatStartsOnEmptyFoldersWaitsForItsOwn` in the simulation.

**It came back in part.** Since 3ebe6734, volumes that returned one at a time left their desktops waiting for an operator, though nothing was lost. Two nodes had joined on their empty folders meanwhile, and their real disks lacked those incarnations, which counted as a restore (D11). A rerun of the reviewer's script found it.
An empty disk is the oldest copy that there can be, so an incarnation that began on one no longer counts. `TestVolumesThatComeBackOneAtATimeNeedNoOperator` shows it.
