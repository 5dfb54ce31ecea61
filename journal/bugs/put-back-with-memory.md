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

**Third fix.** The third node knew nothing if it had been down or cut off, or its daemon had restarted. [Logbooks](../logbooks.md) keep the count of ticks on disk, at every node of the site, and at other sites while a node is away. Any of them now tells the sender, which adds no message while all is well.

**What is left** is a hypervisor that says nothing, and a snapshot since which no node that can be reached has heard from this one. That is a snapshot of the last few seconds, or a site of three that has a node away and no other site in reach.

**Why no design removes that and keeps the promises.** Let host A and peer B be alone, and B be saved. In one history B is paused, A dies, and B resumes. In the other, A and B acknowledge a write, A dies, and B is put back.
Every node but A holds the same bytes in both. A rule can fail over, which loses the write in the second. It can wait for A, which gives up the recovery from a dead host whenever a peer may have been paused, and nothing shows that it was not.
Or no write is acknowledged until a third node has heard of it, so that a site of three that has a node down writes only across the WAN, or not at all. Unlisting the laggard first does not help, since A and B would be that entry's whole majority.

**Test.** `internal/lab/sim/marks_test.go`, `TestAPeerThatIsPutBackWithItsMemoryIsToldByAnotherSite`, `TestAMachineThatIsLoadedFromASnapshotBeginsANewIncarnation`, and a file laid out as the device's page. A real daemon that was started with its boot clock a minute back, in a time namespace, began again 0.1 s after joining. No hypervisor was tried.

What is left is now an [assumption](../assumptions.md), and `TestAPeerThatIsPutBackWithNoSignCanCostAWrite` shows it.
