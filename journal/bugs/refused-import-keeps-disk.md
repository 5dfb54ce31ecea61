# A refused `desktop import` left the user's disk on every node

**Found by** a tester.

**How it showed.** The import was refused by a drained site. The desktop was imported elsewhere and later erased, and the first site still had its disk.

**Cause.** The disk is uploaded before the desktop is asked for, and a refusal only removed the layer's temporary name.

**Fix.** After a refusal, the removal also records an erasure of the layer. After any other failure it does not, since the desktop may yet be made.

**Cost.** The upload is still spent before the refusal.

**Test.** `TestARefusedImportLeavesNoCopyOfTheDisk` on real nodes.
