# A cancelled upload went on for most of a minute

**Found by** a tester of the clients' fixes, at 7e0ec0cd. It was caused by [f7462967](outward-answer-cut-by-reset.md).

**How it showed.** A guest reset an upload to a server that read 15 kB/s, and was then stopped. Its node went on sending for 47 s.

**Cause.** The wait for the data before a reset began again at any progress.

**Fix.** The relay gives that data 10 s in all from when it sees the reset. My first version gave its socket 10 s more, which the tester's script refused.

**Cost.** A slower server loses the rest, as it would if the guest's own socket had been reset.

**Test.** `TestASlowServerDoesNotPutTheResetOfAnUploadOffForLong`.
