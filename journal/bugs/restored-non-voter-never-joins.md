# A restored non-voter with the latest backup never joined

**Found by** a tester.

**How it showed.** A site of four was restored from backups of different times. The node that did not vote stayed silent for good, and the desktops with a replica there never booted.

**Cause.** Each starting node adopted the newest log that it had seen. The voters do not wait for a non-voter, so they went on without its log, while it took its own entries for committed. Raft never replaces those.

**Fix.** A starting node adopts the newest of the voters' logs, unless they have none.
A non-voter that stays on while the voters are restored is [another case](non-voter-stays-on-in-restore.md). Having it notice a leader's later term among its committed entries was tried, and missed the cases in which the terms were equal.

**Cost.** A restore no longer gains, by luck, from a non-voter's later ledger.

**Test.** `TestANonVoterWhoseLedgerIsAheadOfARestoredSitesFollowsIt` in the simulation.
