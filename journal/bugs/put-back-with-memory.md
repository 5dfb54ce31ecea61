# A node that is put back with its memory can cost acknowledged writes

**Found by** the fix for [marks-go-back-too](marks-go-back-too.md).

**How it shows.** A node is itself a virtual machine, and is returned to a snapshot that has its memory. If the only other replica with a write fails before the two have spoken, the desktop boots without that write, and there is no alarm.

**Cause.** Its incarnation, its marks and its files all go back together, so it still counts as a listed replica.

**Fix,** of the usual case. It was first thought that nothing in the site could tell. But the node's clock goes back with its memory, and the others have had that in every ping. Rule D9: a node that hears a time over a second earlier than it has heard before tells the sender the later one.
Only the sender judges, by its own clock, so a ping that was merely overtaken does no harm. It then begins a new incarnation, and counts as one old disk. A failover that comes first compares the clocks itself, from what each replica says that it has heard.

**Cost.** Nine bytes in each answer to a ping, and some more in a failover's. A failover is 100 ms longer if a ping falls between two of its answers.

**Second fix.** Two more cases were first thought to have none.

- A hypervisor may set the clock forward, past the last time that was heard. A count of pings was turned down, since it would have to outlive the daemon in `run_dir`. It need not: a snapshot with memory brings the very daemon back. So pings also carry a count of ticks, which each daemon begins at the machine's clock.
- No byte differs from a pause only if the hypervisor says nothing. One that has a vmclock device counts the times that it has loaded the machine from a snapshot. The daemon maps that page, looks at it before each message, and notes the count in `run_dir` for its successor.

That costs another 16 bytes in each ping and its answer, and one load for each message. The count also rises when a machine is only saved and resumed, which then reboots its desktops.

**What is left** is open: a hypervisor that says nothing, and a third node that has not heard from the node since the snapshot, or has restarted its daemon, or is cut off from it until its clocks have caught up.
Every byte that the two hold is what they would hold had it only been paused since the snapshot, with the write never made, and a failover must go on then.

**Test.** `internal/lab/sim/marks_test.go`, `TestAMachineThatIsLoadedFromASnapshotBeginsANewIncarnation`, and a file laid out as the device's page. A real daemon that was started with its boot clock a minute back, in a time namespace, began again 0.1 s after joining. No hypervisor was tried.
