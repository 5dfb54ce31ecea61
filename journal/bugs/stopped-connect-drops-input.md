# Stopping connect dropped a closed client's input, in silence

**Found by** a tester of the clients.

**How it showed.** A script wrote to the socket of `connect`, closed it, and sent `connect` SIGTERM. That exited with 0 and said nothing. With a second's loss on the network, none of 100 requests arrived. With no fault, the last few thousand of 60,000 were lost.

**Cause.** The signal closed every local socket at once. The reset was meant to tell the client, but one that has closed cannot see it. Input could be in four places: the listener's queue, the local socket, the session's buffers, and the TCP stack that reaches a guest's ports. Only the third was waited for, for 2 s, and its outcome was ignored.

**Fix.** A stop has two steps. After the first, queued clients are accepted, each connection reads what is in its socket, and it is reset once the desktop has acknowledged all of that. The second comes after 5 s. If any connection is still delivering then, or has failed meanwhile, `connect` says so and exits with 130.

The same mistake was in the running command. Once an answer had failed to reach a closed client, any error in delivering its input was ignored, and the delivery was cut after five minutes even while the guest was reading. The limit is gone, and the error is told.

**Cost.** Ctrl-C takes 5 s while input waits for a silent desktop. A second one ends the command at once.

**Not used.** Waiting only for clients that have closed: a TCP client's close cannot be seen while its data fills the socket.

**Tests.** follow/ending_test.go, `TestAPipeIsFlushedOnlyOnceTheDesktopHasItsOutput` and `TestWhatWasFlushedNeedsItsSenderNoMore`.
