# Connections that their clients had given up waited for ever

**Found by** a tester, from reading.

**How it showed.** Each retry against a stopped desktop left a socket in `connect`, and all their requests were played when it started.

**Cause.** Nothing watched a local client while its connection waited for the desktop.

**Fix.** One that has reset its connection is forgotten within a second, and one that has gone and sent nothing after five. What it did send waits five minutes, as for any outage, and is then dropped with a message. Dropping that at once would lose a script's last write to a brief fault.

**Cost.** A request that was given up can still be played within those five minutes, as by any server's backlog.

**Test.** `TestAConnectionWaitsOnlyWhileItIsWanted` and `TestARequestThatItsClientHasResetIsNotKept`.
