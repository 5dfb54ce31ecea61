# A cancelled upload went on for most of a minute

**Found by** a tester of the clients' fixes, at 7e0ec0cd. It was caused by [f7462967](outward-answer-cut-by-reset.md).

**How it showed.** A guest reset an upload to a server that read 15 kB/s, and was then stopped. Its node went on sending for 47 s.

**Cause.** The wait for the data before a reset began again at any progress.

**Fix.** Each of a flow's two relays gives that data 5 s from when it sees the reset. With 10 s the tester's script measured 21 s, which I first blamed on the socket's flush.

**Cost.** A slower server loses the rest, as it would if the guest's own socket had been reset.

**Test.** `TestASlowServerDoesNotPutTheResetOfAnUploadOffForLong`.
