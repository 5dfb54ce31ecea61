# After a power cut, a node that stays off keeps its desktops down

**Found by** a tester.

**How it showed.** The three voters of a site of four came back, and the fourth node did not. Each desktop that had a replica there waited, under an alarm, for that node or for `site recover`.

**Cause.** Rule Q1: replicas that have rebooted may be old, so all three must answer.

**Status** a limit, for the reason in [reboot-awaits-absent-voter](reboot-awaits-absent-voter.md). A write may be on the silent node and on one whose disk has gone back, and the two that answer look the same either way.
Equal positions prove nothing, since the one that went back may have gone back to just where the other lagged. If neither went back, `site recover` loses nothing.
That is a counterexample of [spec/absent.pml](../../spec/absent.pml). It was also tried in code, by letting two replicas at one position be a quorum. This test then passed, and two in `marks_test.go` lost acknowledged writes at every seed.

**Test.** `TestADesktopWaitsForAReplicaThatDoesNotReturnFromAPowerCut`.

`TestADesktopBootsAfterAPowerCutThoughOneNodeStaysOff` asserts the right behaviour, and is expected to fail.
