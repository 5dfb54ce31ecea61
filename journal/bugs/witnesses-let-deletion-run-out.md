# Witnesses let a deletion from a backup run out

**Found by** a tester of the core, at 848fb23e.

**How it showed.** A desktop was deleted, its site was snapshotted, and it was brought back and written. The site was put back while the name's other registrar was off. Two witnesses vouched, and every copy was erased.

**Cause.** Only the registrars heard of `desktop restore` or a longer `--keep`, but the witnesses' word let a deletion expire.

**Fix.** Both orders get a serial, and an unknown serial keeps the site's deleted desktops until an operator decides. Since the orders do not wait for it, nothing expires in a review until its registrars have answered either.

**Cost.** After a site's restart, a silent registrar puts an expiry off. `desktop erase` does not wait.

**Test.** `TestWitnessesLetNoDeletionFromABackupRunOut`.
