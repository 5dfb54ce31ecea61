# Any user of a machine could use another's loopback port

**Found by** a review of the manual's limits at 044f7a6.

**How it showed.** With no token, another user of the client's machine read a desktop's memory through `connect`, and wrote a disk through `disk serve`.

**Cause.** A loopback port takes any local client, and the services behind it have no password.

**Fix.** The ports of `connect`, `disk serve`, `console` and `demo` take only their own user, root, and whoever ran the command through sudo. The owner is asked for before the handshake ends.

| Option | Outcome |
|---|---|
| Accept, and then ask the kernel whose the other socket is | A closed socket soon has no owner: in TIME-WAIT it is reported as root's. So a script that writes and closes either loses its input, or gets in whoever runs it |
| Offer only unix sockets | Browsers and most viewers cannot use them |
| Have a socket filter drop each SYN until its owner is known | Linux 7.3 refuses an ordinary user a filter on a TCP socket |
| Have `IP_MINTTL` drop each SYN, find the waiting sockets with `sock_diag`, and connect to them | Chosen. It is a plain socket option that needs no privilege, and a waiting client always has an owner |

**Cost.** A new connection waits up to 10 ms, and an idle listener makes 100 system calls a second. With 20 clients at once it took 1,000 to 1,600 connections a second, and one connection carried 2 GB/s. A client that came [through NAT](redirected-port-never-answers.md) was at first never answered. A proxy or a container that runs as another user is refused.

**Tests.** `TestALoopbackPortTakesNothingFromAnotherUser` and `TestALoopbackPortTakesAllThatItsUsersScriptsWrite`.
