# Compaction filled a full disk, and the nodes flapped

**Found by** the review of cf2d4c0.

**How it showed.** After a desktop had filled its site and trimmed a third of its blocks, compaction took the last byte, failed and began again. Each failure marked the node down, and no room came.

**Cause.** A rewrite never asked how much was free, and could need 64 MiB where 16 were kept for it. A full disk in its draft closed the whole store.

**Fix.** A node's stores share a `store.Room`. A rewrite begins only if its live data fits beside those under way, and otherwise a smaller one is chosen. Segments are at most a quarter of the floor. A draft that finds the disk full is dropped, and the store stays open.
A store kept garbage of 40% of its live data even then, so a smaller trim freed nothing. Below twice the floor, a resident's store now keeps a sixteenth. A standby's does not, since its checkpoint would hold on to the old segments.

**Cost.** More files on file systems under 64 GiB, and more copying on a nearly full one. Segments that were written before may be too large to rewrite until some room is made.

**Test.** `internal/storage/store/room_test.go`.
