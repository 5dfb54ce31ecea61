# A changed export was imported as part of a chain

**Found by** a tester of release 6.

**How it showed.** After a trial boot of a chain's first file, `desktop import` of its last exited with 0, and made a disk that the desktop never had.

**Cause.** The import compared two labels, and never the data. QEMU keeps an extension that it does not know when it writes.

**Fix.** An export's label has a hash of all that the chain reads as. An import checks the last file's as it reads, and `--since` checks the backing file's. A hash of each file's bytes would have refused a harmless `qemu-img snapshot`, and a bit that QEMU clears would have missed damage.

**Cost.** An export of a snapshot reads its file back, and an increment reads its chain twice. A last file that was changed on purpose must be flattened. Files of release 6 have no hash, and the snapshot's own cannot be worked out without the image, so what was done to them before the next increment goes unnoticed.

**Tests.** `TestAChainIsRefusedOnceAnyOfItsFilesReadsDifferently`.
