# A stop of 8.5 s was listed as exactly 3.4 s

**Found by** the outside checker of release 6, and then aimed by a tester: a host loses power while its leader's disk hangs.

**Cause.** The leader's judgement says how long the node has been silent, and the ledger counts that back from the date of its batch. The command had waited seconds behind a batch that could not be committed. A host's `Resign` had the same form.

**Fix.** A command that says how long ago something began has its time in the queue added as its batch is made. No rule of the ledger changes.

**Test.** `TestARebootIsListedWholeThoughItsLeadersNewsWaited`.

**Cost.** None.
