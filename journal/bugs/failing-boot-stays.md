# A boot that kept failing stayed on its node, with no alarm

**Found by** a tester of nodes' file systems, as the general case of [full-tmp-stops-vms](full-tmp-stops-vms.md).

**How it showed.** A desktop stayed `starting` for ever, although other nodes could have run it.

**Cause.** A host gave a desktop up only for reasons that it knew by name: no memory, no emulator, or no room for a layer.

**Fix.** The host counts failures, whatever their reason. Two errors in a row raise an alarm, as do four processes that each end within 10 s. After 10 s of them the host yields the desktop (D6), and the ledger remembers which nodes have failed.
The last node that could boot it tries for a minute. Then the others have another turn, since an operator may have mended any of them.
To mark the whole node as unable was rejected: the fault may be one desktop's, which would then close every node in turn.

**Cost.** A process that keeps ending boots every 4 s, and no longer every second. A desktop that no node can boot uses a few epochs a minute.

**A boot that hung** was left out at first. It made no request, so the rules for hung disks never saw it. A boot that waits for its process or its replica while the node's probe has no answer now counts as such a request (X8).
It has an alarm within seconds, and goes to a peer after `failover_after`. A process that hangs as it starts already had a deadline.

**The alarm of a crash loop flapped,** since each boot has a new epoch, with which a host's word lapses. The ledger now keeps that one across epochs and hosts, until a process has lasted 10 s. So it outlasts a repair by as long.

**Test.** `TestABootThatHangsOnItsNodesDiskGoesElsewhereUnderAnAlarm`, `TestTheAlarmOfACrashLoopLastsUntilAProcessDoes`, `TestABootThatKeepsFailingGoesElsewhereUnderAnAlarm`, `TestADesktopThatNoNodeCanBootFindsTheOneThatIsMended` and `TestADesktopWhoseProcessKeepsEndingGoesElsewhere`.
