# The lab's pause returned before it had taken effect

**Found by** CI.

**How it showed.** `TestFaultsOnLoopback/pause-daemon` failed, since a daemon that had just been paused still answered. Under load it did so about one run in a hundred.

**Cause.** SIGSTOP wakes one thread of a process, and the others run on until that one gets a core. The lab went on as soon as it had sent the signal.

**Fix.** A pause returns only once the process's threads have stopped, for a daemon and for a whole node.

**Cost.** None to the product.

**Test.** `TestFaultsOnLoopback`, unchanged. Repeated on crowded cores, it failed three times without the fix.
