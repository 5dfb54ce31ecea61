# A client that gave up stalled a loopback port for 2 s

**Found by** a tester of the fixes to clients.

**How it showed.** Behind `ct state invalid drop`, a client opened 20 connections and gave them up. The next waited 2.03 s.

**Cause.** Callers were dialed one at a time, and the firewall dropped the reset which tells that one has gone.

**Fix.** Each dial has a goroutine, and holds up the next for 10 ms at most. A timeout means that the caller has gone. The same client now waits 20 to 60 ms.

**Cost.** A command that is stopped just after such a caller takes up to 2 s longer to exit.

**Test.** `TestACallerThatHasGoneInSilenceHoldsUpNoOther`.
