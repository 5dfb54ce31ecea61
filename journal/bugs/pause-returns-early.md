# pause-returns-early

**How it showed.** CI failed once in `TestFaultsOnLoopback/pause-daemon`: a daemon that the lab had just paused still answered. Under load it failed about one run in a hundred.

**Cause.** SIGSTOP wakes one thread of a process, and the others run on until that one gets a core. The lab said "paused" as soon as it had sent the signal. The product is not at fault.

**Fix.** A pause returns only once no thread of the process can run (`StopProcesses` in `internal/lab/testbed`). That holds for the pause of a daemon and of a whole node, and for the tests that stop a guest's process.
Every thread is signalled, since the one that the kernel chooses may be waiting for a disk, and then none looks runnable although the others can wake.

**Test.** `TestFaultsOnLoopback`, unchanged. Repeated on crowded cores, it failed three times without the fix and never with it.

**Cost.** None to the product.
