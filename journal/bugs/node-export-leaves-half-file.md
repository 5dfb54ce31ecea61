# A killed `node export` left a part under the file's name

**Found by** a tester.

**How it showed.** After a kill, a hang-up or a power cut, the file held part of the disk, and nothing told it from a whole one.

**Cause.** The command wrote to the final name, and removed it only after an error.

**Fix.** It shares `desktop export`'s way: a draft, which is renamed once it is whole and synced.

**Cost.** A killed command leaves its draft, `FILE.part-*`.

**Test.** `TestAnExportHasItsNameOnlyOnceItIsWhole`.
