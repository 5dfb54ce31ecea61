# The journal

Each entry records one decision: the problem, the options that were tried, their numbers, and the wrong guesses.
An entry describes the code as it was then. The [manual](../README.md#documentation) describes it today, and [docs/performance.md](../docs/performance.md) has the current figures.
To understand the design, begin with [starting-design](starting-design.md), [link-scheduler](link-scheduler.md), [crowded-day](crowded-day.md) and [last-delta](last-delta.md).

## Where it began

| Entry | Subject |
|---|---|
| [starting-design](starting-design.md) | The choices made from probes before any code, and what was turned down |
| [baseline](baseline.md) | Plain pre-copy, against which the gains are measured |
| [pure-core](pure-core.md) | Why every decision about a move is in one package that has no clock or socket |
| [design-review](design-review.md) | A search for dead code, repeated logic and imports that point the wrong way |

## Sending fewer bytes

| Entry | Subject |
|---|---|
| [encoding](encoding.md) | References, diffs and levels of compression |
| [dense-coder](dense-coder.md) | A slower and denser encoding for copying ahead |
| [real-day](real-day.md) | What a recorded day costs the link, and which of its pages wait |
| [mirror](mirror.md) | Why what is left to send is the difference of two hash trees |
| [dirty-tracking](dirty-tracking.md) | Finding the pages that a desktop has written |
| [standbys](standbys.md) | How standbys are stored, and what they cost |
| [second-copy](second-copy.md) | Keeping a standby through the loss of a node |
| [standby-quota](standby-quota.md) | How much disk standbys may take, and which go first |
| [ready](ready.md) | What `desktop ready` may believe about a standby |
| [true-size](true-size.md) | What grows with a desktop of 8 GiB |

## Sharing the uplink

| Entry | Subject |
|---|---|
| [link-scheduler](link-scheduler.md) | Ordering transfers, pacing them, and finding the link's real rate |
| [crowded-day](crowded-day.md) | Whose bytes go first when the link is too small |
| [late-moves](late-moves.md) | Where a crowded link's bytes still went to waste, and what relaying from a third site would gain |
| [policy-rules](policy-rules.md) | Every rule and threshold of copying ahead, the schedule, the pause and following a user |
| [users-on-the-uplink](users-on-the-uplink.md) | Sharing the link between moves and users' screens |
| [day-simulator](day-simulator.md) | The simulator by which the policy was chosen, and where it misled |
| [forecast](forecast.md) | Forecasting tomorrow's rush |
| [rush-report](rush-report.md) | Explaining why a move was late, and which link was to blame |

## The freeze

| Entry | Subject |
|---|---|
| [last-delta](last-delta.md) | Sending the last changes over a lossy link in time |
| [datagram-parity](datagram-parity.md) | How much error correction they need |
| [freeze-cpu](freeze-cpu.md) | What each page costs inside the freeze |
| [busy-freeze](busy-freeze.md) | Why fast writers would not cut over on a busy machine |
| [cutover-model](cutover-model.md) | The formal model of the cutover, and three flaws that it found |

## Ownership and the control plane

| Entry | Subject |
|---|---|
| [control-plane](control-plane.md) | One event loop, so that any failure can be replayed |
| [leases](leases.md) | One lease for each node, and not for each desktop |
| [replication](replication.md) | Why replicas catch up by hash tree and not by log |
| [placement](placement.md) | Keeping room for a failover |
| [registrars](registrars.md) | Finding a desktop, and keeping names unique without a master |
| [scale](scale.md) | What grew with the number of desktops |
| [late-orders](late-orders.md) | Commands that arrive after later ones |
| [deletion](deletion.md) | Deleting, restoring and erasing |
| [dead-connections](dead-connections.md) | Noticing that a connection between nodes is dead |

## Failures and overload

| Entry | Subject |
|---|---|
| [slow-disks](slow-disks.md) | Not waiting for one slow disk |
| [bad-ports](bad-ports.md) | Moving desktops off a node whose port is slow or lossy |
| [full-disk](full-disk.md) | Keeping a site manageable when its disks are full |
| [site-recovery](site-recovery.md) | Restarting a ledger that has lost its quorum |
| [lost-site](lost-site.md) | Bringing back a lost site's desktops |
| [host-names](host-names.md) | Surviving the loss of DNS |
| [crowd](crowd.md) | 1,500 requests in one instant |
| [pacing](pacing.md) | Slowing background work when desktops wait |
| [long-waits](long-waits.md) | The last waits for a disk, and a rush with a dead node |
| [overload-rules](overload-rules.md) | Every limit that an overloaded node sets |
| [busy-cores](busy-cores.md) | When CPU runs out before the link does |
| [rush-cost](rush-cost.md) | What the daemons spend in a rush, and what they can leave until later |
| [screens-and-cores](screens-and-cores.md) | Slowing screens when CPU runs out |

## Storage

| Entry | Subject |
|---|---|
| [page-store](page-store.md) | Compaction, compression and the index's memory |
| [log-sync](log-sync.md) | Fast synced appends, and telling a torn write from rot |
| [image-layers](image-layers.md) | The format of layers, and what an import accepts |
| [image-upkeep](image-upkeep.md) | Rolling out, scrubbing and collecting layers |
| [nbd](nbd.md) | What an NBD request costs, and broken connections |
| [disk-path](disk-path.md) | The disk's speed against qemu-nbd |

## Guests

| Entry | Subject |
|---|---|
| [qemu-guest](qemu-guest.md) | Moving a real virtual machine |
| [guest-network](guest-network.md) | A network whose connections survive a move |
| [guest-power](guest-power.md) | Busy disks, powering off, and changing the hardware |
| [guest-wakeups](guest-wakeups.md) | How a daemon wakes its guest |
| [against-qemu](against-qemu.md) | Comparing fairly with QEMU's own migration |
| [stand-in](stand-in.md) | The test guest |
| [services](services.md) | Its key-value store and notes, and the demo |
| [notes-page](notes-page.md) | Why the notes page stopped merging texts |

## Users

| Entry | Subject |
|---|---|
| [gateway](gateway.md) | Connections that outlive moves and gateways |
| [leaving-a-gateway](leaving-a-gateway.md) | False changes of gateway, and the causes of users' long waits |
| [following](following.md) | When a desktop should follow its user |
| [user-tokens](user-tokens.md) | Tokens that can be revoked without a global quorum |

## Operating a cluster

| Entry | Subject |
|---|---|
| [membership](membership.md) | Joining, leaving and the cluster's key |
| [credentials](credentials.md) | Credentials, and the files that hold them |
| [upkeep](upkeep.md) | Drains, pauses, dry runs and upgrades |
| [doctor](doctor.md) | Checking a machine |
| [monitoring](monitoring.md) | Events and metrics |
| [console](console.md) | The web console, and signing in to it |
| [sheets-and-exports](sheets-and-exports.md) | Creating desktops from a CSV file, and exporting a running disk |
| [letter-case](letter-case.md) | Names that differ only in case |
| [defaults](defaults.md) | Defaults that could do harm |
| [first-use](first-use.md) | What went wrong for a newcomer who followed the manual |
| [docs](docs.md) | What a newcomer misread in the manual, and how it was rewritten |

## Checking the promises

| Entry | Subject |
|---|---|
| [simulation](simulation.md) | The deterministic simulation, and the bugs that it found |
| [end-to-end](end-to-end.md) | Faults against real processes |
| [promise-checker](promise-checker.md) | What counts as evidence, and what a fault may excuse |
| [checking-connections](checking-connections.md) | Checking users' connections under faults |
| [planted-bugs](planted-bugs.md) | Deliberate bugs, to show that the checks can fail |
| [conformance](conformance.md) | The code's assumptions about five interfaces, checked against their sources |
| [independent-check](independent-check.md) | A check by a second client and checker |
| [soak](soak.md) | A long run under faults |
| [one-outside-checker](one-outside-checker.md) | Merging those two into one audit |
| [promises-again](promises-again.md) | The audit repeated after the latest changes |
| [stricter-audit](stricter-audit.md) | Closing the audit's loopholes, and showing that its new rules can fail |
| [final-check](final-check.md) | The last audit of this release, four excuses that were too wide, and what it does not reach |

## The lab

| Entry | Subject |
|---|---|
| [lab-network](lab-network.md) | Shaping links without netem |
| [lab-nodes](lab-nodes.md) | Killing, pausing and powering off a node |
| [lab-cost](lab-cost.md) | Halving the CPU that stand-ins and the shaper take, and two checks that came back |
| [lab-faults](lab-faults.md) | The first faults against real nodes |
| [scenario-format](scenario-format.md) | Reading scenario files |
| [trace-replay](trace-replay.md) | Replaying a recorded desktop |
| [small-guest](small-guest.md) | A small Linux guest for tests |
| [earlier-figures](earlier-figures.md) | The measurements of builds that have been replaced |
| [sweeps](sweeps.md) | Varying the rush hour's assumptions |
| [northlake](northlake.md) | A whole city's sites on one machine |
| [separate-machines](separate-machines.md) | Driving a cluster on other machines |

## Older names

Older entries name packages by paths such as `internal/ledger`. They now lie in the folders that [docs/architecture.md](../docs/architecture.md#packages) lists. Some names have also changed:

| In older entries | Today |
|---|---|
| warden | `failureDetector` |
| steward | `orderRunner` |
| sexton | `reaper` |
| muster | name sync |
| errand | task |
| the package `link` | `net/uplink`, with its decisions in `policy` |
| the package `precopy` | `move/send`, `move/receive` and their neighbours |
