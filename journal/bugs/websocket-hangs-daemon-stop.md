# One WebSocket kept a stopping daemon alive, and its desktops rebooted

**Found by** a tester of release 6, who restarted a daemon while browsers connected. It took 3 to 46 restarts.

**How it showed.** The daemon stopped serving and never ended, so no new one could start. After `failover_after` its desktops booted elsewhere.

**Cause.** The API waits for every call before it returns. `http.Server.Close` does not touch a connection that a handler has taken over, so that handler's context never ended. It waited to hand its socket to a gateway that had already stopped.

**Fix.** Every call's context comes from the server's `BaseContext`, which `serveCalls` ends after it has closed the connections. The package's unit also gives a stop only 10 s, so that a hang of another kind costs no reboot. See [stopping-and-reloading](../stopping-and-reloading.md).

**Test.** `TestNoKindOfCallOutlastsItsServer`, which hangs without the fix.

**Cost.** None.
