# Late entries from before a restore wedge the voter that stayed on

**Found by** the simulation.

**How it shows.** Two voters are put back while the third stays on. The third never rejoins, and it and the leader exchange appends and refusals without pause.

**Cause.** The third answered both censuses, and only then received entries that the leader had sent, and committed, before it was put back. The new leader used those indexes again, and Raft never replaces what it has committed.

**Fix.** A census carries its asker's term. For two seconds after it, a member takes no entries from the asker in that term or its own, or an earlier one, so its answer stays true. Should entries slip past that, a member whose leader's append contradicts an entry that it has committed begins again as after a reboot, and so takes a census. Raft alone never leads to such an append.

**Cost.** The late entries are lost, as after any restore. A census that is overtaken by its sender's election holds back one member's entries for two seconds. The second rule reboots that node's desktops.

**Tried.** The second rule alone. It restarted the third node in about a quarter of the test's seeds.

**Left.** Both rules compare terms. They cannot see late entries of a term that no census heard of and that the new leader uses again. No test has shown that.

**Test.** `TestOnlyALeaderThatLacksACommittedEntryContradictsALog`, and seed 2 of `TestTwoVotersThatForgetADepartureRunNoStaleCopy`.
