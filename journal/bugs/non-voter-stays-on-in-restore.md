# A non-voter that stayed on through a restore was stuck

**Found by** the fix for [restored-non-voter-never-joins](restored-non-voter-never-joins.md).

**How it showed.** A site's three voters were restored while a fourth node stayed on. That node was never up again until its machine rebooted.

**Cause.** Raft never replaces what a node has committed. Once the voters' log had grown as long, the node could even add their entries to its own.

**Fix.** A running non-voter asks each voter that starts for its log. If they all lack an entry that it has applied, with no lease in between, its daemon begins again in a new incarnation, and so takes the voters' log.
A plain power cut never shows that, since a committed entry is on a majority of them.

**Cost.** One more copy of the log for each non-voter when a voter reboots. A node that is cut off while the voters start is not asked, so the manual still says to switch every node off first.

**Test.** `TestANonVoterThatStaysOnWhileTheVotersAreRestoredFollowsThem` and `TestANonVoterGoesOnThroughAPowerCutOfTheVoters` in the simulation.
