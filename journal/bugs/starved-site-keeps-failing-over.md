# A site whose nodes all lack cores keeps failing over

**Open.** It has no test.

**Found by** [the third run of 50,000 desktops](../fleet-again.md#the-third-run). Four sites each had three nodes and 473 desktops on one machine of two cores, of which the host took a tenth to a half. Most of their first off-site copies fell due at once, and the rush followed.

**What happened.** The cores were full within seconds. Daemons stood still for longer than `failover_after`, which was 3 s, so their desktops rebooted on peers that were as starved. One site had 92 notices of a new leader and about 480 reboots. They stayed so for six or seven minutes, and one had not recovered when the run ended. Their daemons grew from 130 MiB to 480.

**Cause.** Not traced beyond that. A failover adds work, and nothing holds one back when every node of the site is starved. Background work is [slowed on a starved node](../../docs/overload.md), and that was not enough. No profile shows what filled the cores.

**What helps.** Sites of four cores took a shorter burst of the same rate with no harm, and so did most of those with two.

**Reproduced** by a tester of release 6. With a sixth of a core for 240 desktops and a `failover_after` of 3 s, 39 to 158 rebooted, and no acknowledged write was lost. With the default of 30 s none did in three runs, down to a twentieth of a core.
Each reboot came from the `Isolated` branch of `resigning`, and not from the leader. A starved host hears its peers late and shuns both, while their soundings arrive, so it blames its own port.

**Tried.** No fix yet. A host could refuse to resign while it is itself late. In the simulation, all three daemons were made to wait 0.4 to 2.5 s at a time for 40 s, and one desktop did not reboot in 16 plays. So it seems to take the queues of many desktops.
