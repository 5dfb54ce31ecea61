# An upload through a unix socket hung

**Found by** a tester.

**How it showed.** With a send buffer of 64 KiB or less, a client's upload through `connect` stopped for good. It was caused by the fix for [unix-socket-never-reset](unix-socket-never-reset.md).

**Cause.** The one byte that was held kept its whole write charged to the client's buffer, and Linux wakes a writer only when three quarters of that are free.

**Fix.** A byte is held only of a write of at most 640 bytes. The client's buffer cannot be read from this side without the kernel's socket diagnostics.

**Cost.** A client whose latest write was longer is not reset.

**Test.** `TestOnlyAWholeAnswerEndsCleanly`.
