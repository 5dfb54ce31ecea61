# An upload through a unix socket hung if its client had a small send buffer

**Found by** a tester. The fix of [unix-socket-never-reset](unix-socket-never-reset.md) caused it.

**How it showed.** A client with a send buffer of 64 KiB or less stopped for good after its first buffer.

**Cause.** The byte that `connect` leaves unread keeps its whole write charged to the client, which Linux wakes only when a quarter of the buffer or less is in use.

**Fix.** When nothing more has come, `connect` asks the kernel whether the client's socket is writable, and takes the byte if it is not. A first fix held a byte only of writes of at most 640 bytes, which lost the reset for every client whose last request was longer.

**Cost.** Two netlink requests after each burst of over 128 bytes. Such a client gets a plain close in place of a reset until it writes again. So does any client after such a burst if the kernel cannot say, as without `unix_diag` or from another network namespace.

**Test.** `TestAUnixClientWithASmallBufferCanUpload` and `TestAPeerIsFullWhenLinuxCallsItUnwritable`.
