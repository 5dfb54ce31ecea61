# `node export` pointed to the older of two checkpoints

**Found by** a tester.

**How it showed.** Two sites had set aside checkpoints of one desktop. `node export` said that the one with the higher position was the latest, and that was the older.

**Cause.** A standby's position counts its own site's terms and writes, and says nothing of the desktop's.

**Fix.** For a checkpoint the command prints its time and epoch. It offers positions only for comparing one site's replicas.

**Cost.** None.

**Test.** `TestASiteThatIsRestoredWithinOneEpochReplacesNoLaterCheckpoint` on real nodes.
