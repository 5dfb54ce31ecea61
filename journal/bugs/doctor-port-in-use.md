# The doctor could fail a sound machine, by chance

**Found by** a reading of the tests for ports that are picked and then used.

**How it showed.** It was not seen in use. `driftdesk doctor` would have reported "address already in use", and advised bringing the loopback interface up.

**Cause.** Its trial of the kernel takes any TCP port, and then the same one for UDP, which another program may have.

**Fix.** It tries another port.

**Cost.** None.

**Test.** `TestAnyPortIsOneThatIsFreeForDatagramsToo`.
