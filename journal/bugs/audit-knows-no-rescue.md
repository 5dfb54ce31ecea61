# The audit failed whenever a move gave way to a flight from a full disk

**Found by** repeating the audit, after it had failed once in CI. This showed in 4 of about 30 runs, with 13 to 17 violations each.

**How it showed.** A desktop's host had a full disk while a move to another site was pending. The move ended as superseded, the desktop went to another node, and the site asked for the move again under a new ID. The audit knew nothing of that ID, and from then on took every history of the desktop for wrong.

**Cause.** The product did as [the manual](../../docs/sick-nodes.md) says. That rule came with this release, and the audit was never taught it.

**Fix.** The audit takes such a move only if it had filled or stalled a disk at that site. It then wants the move to be asked for again, to the same place, and judges that one like any other. A cancellation by the first ID must end it.

**Found on the way.** A cancellation that was given just as the flight ended named the old ID, changed nothing, and was answered as if it had worked. The ledger now follows the ID. That is from reading, and was shown only by a unit test.

**Cost.** None.

**Test.** Six cases of `TestEachBreachIsFoundAndEachExceptionAllowed`, and `TestACancellationFollowsItsMoveToItsNewID`. The four records pass when they are judged again, and so did the next 36 runs, of which 12 had only full disks, slow disks and drains. CI had not said which rule failed, so that this was its cause is likely, and not known.
