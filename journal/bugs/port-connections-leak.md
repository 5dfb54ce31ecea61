# connect kept memory for each connection to a port while an earlier one was open

**Found by** a tester of the clients. No release had it.

**How it showed.** 20,000 connections beside an open one grew `connect` by 168 MiB.

**Cause.** Each waited at its end for the turn of the one before, and a port's connection passed that only when its input ended.

**Fix.** It passes its turn once it is open.

**Cost.** None.

**Test.** `TestAPortsOpenConnectionKeepsNoTurn`.
