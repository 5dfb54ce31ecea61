# A loopback port answered nobody on a kernel without tcp_diag

**Found by** a tester of the clients. It came with [private ports](loopback-open-to-all.md).

**How it showed.** Each client hung, while the command ran on.

**Cause.** Nothing checked that the kernel can say who connects.

**Fix.** The command fails at once, and names the module and unix sockets.

**Cost.** Such a kernel has no loopback ports, which 044f7a6 gave it.

**Test.** None in the project, since that needs another kernel.
