# A non-voter that stayed on through a restore was stuck

**Found by** the fix for [restored-non-voter-never-joins](restored-non-voter-never-joins.md).

**How it showed.** A site's three voters were restored while a fourth node stayed on. That node was never up again until its machine rebooted.

**Cause.** Raft never replaces what a node has committed. Once the voters' log had grown as long, the node could even add their entries to its own.

**Fix.** A running non-voter asks each voter that starts for its log. If they all lack an entry that it has applied, with no lease in between, its daemon begins again in a new incarnation, and so takes the voters' log.
A plain power cut never shows that, since a committed entry is on a majority of them.

**Second fix.** A node that was cut off while the voters started was not asked. But its lease has lapsed, so a non-voter now takes no lease after a lapse until it has compared its lineage with its leader's, and begins again if they diverge.
At first it went on answering Raft meanwhile. In 2 of 12 seeds it told the leader a commit index beyond the end of that one's log, and was never sent another entry. It now leaves such appends unanswered.
Lineages alone also missed a node that was just one entry ahead, so the terms of its last entry are compared too.

**Cost.** One more copy of the log for each non-voter when a voter reboots. A non-voter's first lease after a lapse takes up to a tick of 50 ms longer.

**Test.** `TestANonVoterThatStaysOnWhileTheVotersAreRestoredFollowsThem`, `TestANonVoterThatIsCutOffWhileTheVotersAreRestoredFollowsThem` and `TestANonVoterGoesOnThroughAPowerCutOfTheVoters` in the simulation.
