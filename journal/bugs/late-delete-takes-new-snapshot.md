# A late deletion took a newer snapshot of the same name

**Found by** a tester of release 7.

**How it showed.** A program's `DeleteSnapshot` of `nightly` was held up. The program repeated it and took `nightly` again, and the first try then deleted the new snapshot, though it had `seen`.

**Cause.** The snapshot was picked by its name when the order arrived, and neither taking nor deleting one raised the desktop's revision.

**Fix.** That of [the late clone](late-clone-copies-new-desktop.md): both leave a mark, and an order by name is refused once a snapshot has gone and one has come since its revision.

**Cost.** An entry in the ledger for each.

**Test.** `TestASnapshotsNameIsInDoubtOnceOneHasGoneAndOneHasCome`, and `TestOrders` on real nodes.
