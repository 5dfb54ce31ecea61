# One voter reboots while another is down, and the site stops

**Found by** the review of cf2d4c0.

**How it showed.** With two of three voters up, the ledger has no quorum until the third returns or an operator runs `site recover`. So it is after a power cut from which one voter does not return.

**Cause.** Rule L3: a node that has rebooted may have an old disk, so it hears from both other voters before it votes.

**Status** fixed for planned reboots, and a limit after a crash. There no fix keeps both "No lost write" with one old disk and this case. Take A, which has rebooted, B, and C, which is silent.
In one history A's disk is current. In the other, A and C committed an entry while B was cut off, and A's disk then went back. A and B hold the same bytes in both, so whatever goes on in the first loses the entry in the second.

| What was considered | Why not |
|---|---|
| A mark that the peers hold | B would have to hold it before the commit, and then no entry commits while B is away |
| A mark beside the keys | A restored machine has old keys too, and each commit would sync two volumes |
| Trust a whole log after a reboot | It loses entries in silence in the second history |
| Take the vote from a node that has been silent for `failover_after` | It frees this case once C has been down for that long, but no power cut. And the site would then stop where it now goes on: A dies, and C comes back from a mere partition |
| Trust a log whose [imprint](../marks.md) shows no restore | Safe against restored files, but a snapshot of the volume or of a virtual machine keeps the imprint |

[spec/absent.pml](../../spec/absent.pml) gives a counterexample for each rule that goes on with two copies, down to two that are equal and show no restore.
It was also tried in code: a voter with a log went on after 2 s with a majority's answers. This test then passed, and `TestALedgerThatIsPutBackDoesNotVoteBeforeItHasCaughtUp` failed at every seed.

A site of four or more gives a dead voter's place to another node, after which a reboot costs nothing.

**Planned reboots.** A voter that stops cleanly can tell B where its log ends, which is the byte that tells the two histories apart (L6). The model holds in 121,322 states, and gives a counterexample without each of five parts:

| Without | The history |
|---|---|
| The match of positions | The disk has gone back |
| One use only, and one holder only | A returns, commits with C, and goes back to a snapshot from while it was off. B, cut off meanwhile, still has its note |
| A ticket, which each census voids | The same, with a note that was delayed |
| Asking the holder after a mere restart of the daemon | The same, since a daemon that is told to stop cannot know whether its machine will reboot |

The last was missing from the first design, and makes a restart depend on the holder. So a note is left only while the other voter is down, when the holder is needed for a quorum anyway.
Notes are kept in memory, so a site whose two remaining nodes reboot together still waits. Replicas leave none: a desktop whose host was not drained waits under Q1.

**Test.** `TestASiteGoesOnAfterAPlannedRebootWhileAVoterIsDown`, `TestANoteDoesNotVouchForAnOlderDisk` and `TestANoteIsVoidOnceItsWriterHasStartedAgain`. `TestAVoterThatCrashesWhileAnotherIsDownWaitsForThatOne` shows the limit.

`TestADesktopBootsAfterItsHostsCrashWhileAVoterIsDown` asserts the right behaviour, and is expected to fail.
