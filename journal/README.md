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
| [cutting-the-api](cutting-the-api.md) | How one type with 375 methods became sixteen packages, and the names that changed with it |
| [merging-the-core](merging-the-core.md) | Joining moves ahead, speed, off-site copies and snapshots with the later rules, and what is left to do |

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
| [former-pages](former-pages.md) | Matching against what the standby had |
| [published-layers](published-layers.md) | Sending a patch once |
| [recoding](recoding.md) | Recoding gzip |
| [full-desktop](full-desktop.md) | What a full desktop costs |
| [heap-coder](heap-coder.md) | A coder for heaps |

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
| [who-is-coming](who-is-coming.md) | Who is coming, and who has waited |
| [moving-ahead-in-nodes](moving-ahead-in-nodes.md) | Moving ahead on real nodes |
| [moving-ahead](moving-ahead.md) | Moving ahead |
| [scattered-writes](scattered-writes.md) | Scattered writes, over days |
| [slow-flows](slow-flows.md) | Finding a link's rate when every flow is slow |
| [swamped-links](swamped-links.md) | A link that cannot catch up |
| [full-evenings](full-evenings.md) | Evenings on a full link |
| [off-site-schedule](off-site-schedule.md) | When an off-site copy gets the link |
| [real-month-day](real-month-day.md) | The whole of month-day.toml on real nodes |
| [regulars-tail](regulars-tail.md) | The regulars' slowest moves |
| [month-misses](month-misses.md) | The month's last misses |
| [lived-month](lived-month.md) | The month with journeys, breaks and sleep |
| [leaving](leaving.md) | Telling leaving from a break, and moving during the journey |
| [two-ways](two-ways.md) | Why a move ahead heeds both ways of a link |
| [rush-hours](rush-hours.md) | Keeping a desktop from going ahead into the hours in which its way back was full last week |
| [metro-misses](metro-misses.md) | Why desktops never came in the metro's month, and its moves away from connected users |
| [crowded-ways](crowded-ways.md) | Links that are nearly full, calendars on which moving ahead lost, and what a workday sends |
| [first-visits](first-visits.md) | Guessing a new desktop's office, and what that does and does not show |
| [days-with-copies](days-with-copies.md) | Real days, with off-site copies and snapshots |

## Sleep

| Entry | Subject |
|---|---|
| [sleep](sleep.md) | What a sleeper is to the ledger, where its memory is kept, and how that is voided |
| [saved-memory](saved-memory.md) | The file that holds a sleeper's memory, and how fast it loads |
| [sleep-in-the-lab](sleep-in-the-lab.md) | Playing and judging sleepers on real nodes |
| [real-lived-day](real-lived-day.md) | The lived day at full size on real nodes, and why its evenings are late |
| [waking-clock](waking-clock.md) | A guest's clock after a sleep |

## The freeze

| Entry | Subject |
|---|---|
| [patient-rescues](patient-rescues.md) | Why a rescue gives up its 500 ms, and neither its check nor its memory |
| [last-delta](last-delta.md) | Sending the last changes over a lossy link in time |
| [datagram-parity](datagram-parity.md) | How much error correction they need |
| [freeze-cpu](freeze-cpu.md) | What each page costs inside the freeze |
| [busy-freeze](busy-freeze.md) | Why fast writers would not cut over on a busy machine |
| [cutover-model](cutover-model.md) | The formal model of the cutover, and three flaws that it found |
| [pairs](pairs.md) | Keeping the freeze short in a move onto two replicas |
| [checking-memory](checking-memory.md) | Reading 8 GiB in a pause, the seal, and who remembers an unverified move |
| [hush](hush.md) | Short freezes beside fast moves |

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
| [phases](phases.md) | A desktop's phase, and rollbacks that are whole or not at all |
| [deletion](deletion.md) | Deleting, restoring and erasing |
| [dead-connections](dead-connections.md) | Noticing that a connection between nodes is dead |
| [cutting-the-control-plane](cutting-the-control-plane.md) | Cutting the control plane by subject |
| [outbox](outbox.md) | One outbox |
| [old-ledgers](old-ledgers.md) | A ledger two versions behind only replays and upgrades |
| [pinned-replay](pinned-replay.md) | Keeping old ledgers' replay fixed |
| [vouching](vouching.md) | Confirming a lease without one's own clock |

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
| [crowd-of-creates](crowd-of-creates.md) | A crowd of creates |
| [one-queue](one-queue.md) | One kind of queue for all work that waits for a disk or for cores |
| [second-reading-of-sleep-and-the-page](second-reading-of-sleep-and-the-page.md) | Which changed tests had become weaker, and what the turns at boots do not cure |
| [boots-take-turns](boots-take-turns.md) | Whose the disk waits of first boots were, and their cure |
| [detours](detours.md) | Going round a cut path |
| [drain-before-reboot](drain-before-reboot.md) | Why a wait that would end in a reboot first asks for a drain |

## Against losing a good copy

| Entry | Subject |
|---|---|
| [setting-aside](setting-aside.md) | Deleting only on a positive record |
| [mixtures](mixtures.md) | Replicas that a backup caught in the middle of a move, a rollback or a repair |
| [marks](marks.md) | Noticing a copy that has gone back |
| [reviewing-old-ledgers](reviewing-old-ledgers.md) | How a ledger that may be old compares itself with other sites |
| [forked-ledgers](forked-ledgers.md) | Why a forced ledger never replaces a later one |
| [signed-losses](signed-losses.md) | Who may say that a site is lost |
| [whole-copies](whole-copies.md) | A copy as its blocks, its checkpoint and its layers |
| [lineage](lineage.md) | Telling a copy of the past from one that a restore undid |
| [without-proof](without-proof.md) | What a node does with a mere sign of a restore |
| [proof-of-erasure](proof-of-erasure.md) | Every path that removes a copy, and what proves that it may |
| [going-back](going-back.md) | What a site gives up on any evidence of a restore, and what others confirm anew |
| [twins](twins.md) | Why a desktop that restores have left at two sites waits for an operator |
| [restores-by-the-runbook](restores-by-the-runbook.md) | What held and what broke when the runbooks for restores and power cuts were followed on real daemons |
| [layer-copies](layer-copies.md) | Who knows where the layers are |
| [witnesses](witnesses.md) | Whom a restarted site must ask |
| [site-lease](site-lease.md) | Stopping a site that is declared lost, and the lease's length |
| [week-long-lease](week-long-lease.md) | Working on for seven days with no WAN, and recovery under that lease |
| [long-cut-in-ci](long-cut-in-ci.md) | Five minutes with no WAN on real processes, and what the first runs showed |
| [cuts-tested](cuts-tested.md) | That lease and the rules for orders, tested from the manual |
| [waivers](waivers.md) | Why two true words ran a desktop twice, and the word that ends that |
| [outliving-a-restart](outliving-a-restart.md) | Whose word a restarted site may take, and which waits after a power cut can end |
| [planned-restarts](planned-restarts.md) | Where a daemon's restart spent its time, and the successor that reads first |
| [assumptions](assumptions.md) | Eight bugs that no design removes, checked again |
| [inventory](inventory.md) | One list of what a node holds, for drains, backups and erasures |
| [logbooks](logbooks.md) | Telling disks that went back from a power cut |
| [off-site-copies](off-site-copies.md) | A copy of every disk at another site |
| [only-copies](only-copies.md) | Which snapshots may go, whose they are, and how they are scrubbed and saved |
| [snapshot-deletions](snapshot-deletions.md) | Why a snapshot's deletion is never forgotten |
| [snapshots](snapshots.md) | Yesterday's disk |
| [snapshots-closing](snapshots-closing.md) | What was left open of snapshots and off-site copies |

## Storage

| Entry | Subject |
|---|---|
| [page-store](page-store.md) | Compaction, compression and the index's memory |
| [log-sync](log-sync.md) | Fast synced appends, and telling a torn write from rot |
| [image-layers](image-layers.md) | The format of layers, and what an import accepts |
| [image-upkeep](image-upkeep.md) | Rolling out, scrubbing and collecting layers |
| [nbd](nbd.md) | What an NBD request costs, and broken connections |
| [disk-path](disk-path.md) | The disk's speed against qemu-nbd |
| [fast-links](fast-links.md) | Bytes in flight on a fast link |
| [fingerprints](fingerprints.md) | Hashing each page once |
| [leftovers](leftovers.md) | Keeping the memory that a desktop leaves |
| [resting-cost](resting-cost.md) | What daemons spend on memory that has not changed |
| [flat-costs](flat-costs.md) | An idle node's costs among 10, 40 and 100 sites, and a list in one round |
| [fast-path-account](fast-path-account.md) | Where a fast move's core-seconds go |
| [empty-moves](empty-moves.md) | What a move costs when it has nothing to send |
| [wanderers](wanderers.md) | Moves to a site that the desktop has not just come from |
| [heirs-copy](heirs-copy.md) | Draining from the heir's copy |
| [idle-daemons](idle-daemons.md) | What a daemon spends on waking up |
| [last-profile](last-profile.md) | The last profile of the data's path |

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
| [viewer-input](viewer-input.md) | What a viewer's keys and pointer become |
| [firmware](firmware.md) | UEFI, a TPM, and a processor for each desktop |
| [firmware-follows-the-disk](firmware-follows-the-disk.md) | Keeping what the firmware and the TPM confirm |
| [secure-boot-keys](secure-boot-keys.md) | Which desktops have Secure Boot, and with which keys |
| [kvm](kvm.md) | KVM, on machines that cannot run it |
| [bringing-the-guest-back](bringing-the-guest-back.md) | UEFI under Landlock, guests beside the last release, and whose TPM a clone has |

## Users

| Entry | Subject |
|---|---|
| [gateway](gateway.md) | Connections that outlive moves and gateways |
| [leaving-a-gateway](leaving-a-gateway.md) | False changes of gateway, and the causes of users' long waits |
| [following](following.md) | When a desktop should follow its user |
| [user-tokens](user-tokens.md) | Tokens that can be revoked without a global quorum |
| [restored-access](restored-access.md) | Who may get in while a site cannot tell a restore from a power cut |
| [operators-in-a-cut](operators-in-a-cut.md) | What a node takes from an operator whose revocation it may have missed |
| [user-records](user-records.md) | A record of each user |
| [user-generations](user-generations.md) | Telling a leaver from a newcomer of the same name |
| [revoking-behind-a-cut](revoking-behind-a-cut.md) | How a site that is cut off refuses a credential without a signer |
| [signed-calls](signed-calls.md) | Keeping tokens from nodes |
| [guest-flows](guest-flows.md) | A guest's outward connections through a move |
| [screen](screen.md) | A screen that is good to work in |
| [single-sign-on](single-sign-on.md) | Single sign-on with no central service |
| [sign-on-by-subject](sign-on-by-subject.md) | Sign-on in which a person is no name, and signing out ends it: a patch that has yet to land |
| [users-page](users-page.md) | A desktop in a browser, and a way in without UDP |
| [two-clipboards](two-clipboards.md) | Choosing between the laptop's clipboard and the desktop's, when neither's time is known |
| [signing-out](signing-out.md) | Why no address holds a key, and where else a browser keeps things |
| [trying-the-browser](trying-the-browser.md) | Trying the browser, sign-in and `connect` as a new user |
| [trying-the-page](trying-the-page.md) | The users' page, tried from the manual |
| [bringing-the-page-back](bringing-the-page-back.md) | The page under newer rules, its faults mended, and 80 moves at 80 ms |

## Operating a cluster

| Entry | Subject |
|---|---|
| [stopping-and-reloading](stopping-and-reloading.md) | Ending calls with their daemon, and what a successor tries before it takes over |
| [membership](membership.md) | Joining, leaving and the cluster's key |
| [credentials](credentials.md) | Credentials, and the files that hold them |
| [settings](settings.md) | Settings that must agree, kept in the ledger |
| [upkeep](upkeep.md) | Drains, pauses, dry runs and upgrades |
| [doctor](doctor.md) | Checking a machine |
| [monitoring](monitoring.md) | Events and metrics |
| [alarm-table](alarm-table.md) | Codes for alarms, and warnings before tokens end |
| [console](console.md) | The web console, and signing in to it |
| [sheets-and-exports](sheets-and-exports.md) | Creating desktops from a CSV file, and exporting a running disk |
| [letter-case](letter-case.md) | Names that differ only in case |
| [defaults](defaults.md) | Defaults that could do harm |
| [first-use](first-use.md) | What went wrong for a newcomer who followed the manual |
| [docs](docs.md) | What a newcomer misread in the manual, and how it was rewritten |
| [last-check](last-check.md) | Following every runbook with the package under systemd, and what a release records |
| [last-reading](last-reading.md) | A second reading of the last changes, the waiver as an operator, and suspended tokens in the list |
| [rebalancing](rebalancing.md) | Keeping a site level |
| [fleet](fleet.md) | A hundred sites, with one always down |
| [fleet-again](fleet-again.md) | Four runs of 50,000 desktops with a disk for each site, and whose each wait was |
| [first-desktop](first-desktop.md) | From nothing to a desktop in a browser |

## Checking the promises

| Entry | Subject |
|---|---|
| [testing-release-7](testing-release-7.md) | What testers found before and after release 7's first fixes, and what nobody has tried |
| [simulation](simulation.md) | The deterministic simulation, and the bugs that it found |
| [calamities](calamities.md) | Power cuts, lost sites and the recovery commands among its random faults |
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
| [promises-in-version-5](promises-in-version-5.md) | An outside check of the promises after the fixes |
| [final-check](final-check.md) | The last audit of this release, four excuses that were too wide, and what it does not reach |
| [promises-at-cf2d4c0](promises-at-cf2d4c0.md) | The list against which the promises are checked |
| [promise-check](promise-check.md) | What those checks found |
| [promises-in-version-4](promises-in-version-4.md) | The list in that version, and how each row was reached |
| [promise-check-in-version-4](promise-check-in-version-4.md) | What that check found, and which tests have changed |
| [promises-in-version-6](promises-in-version-6.md) | The list as it now stands, with the result for each row |
| [promise-check-in-version-6](promise-check-in-version-6.md) | The check of the long lease, twins and the check of the memory, on crowded cores |
| [promise-check-of-the-core](promise-check-of-the-core.md) | The check of snapshots, off-site copies, moves ahead, patches and settings, once merged |
| [costs-of-the-fixes](costs-of-the-fixes.md) | Writes and freezes, before and after |
| [tests-without-their-fixes](tests-without-their-fixes.md) | Undoing each fix, to see that its test fails |
| [tests-read-again](tests-read-again.md) | Which tests have changed since 044f7a6, and which had become weaker |
| [tests-that-the-core-changed](tests-that-the-core-changed.md) | Which older tests the core had loosened, and what became of each |
| [guests-and-snapshots-in-use](guests-and-snapshots-in-use.md) | UEFI guests, snapshots and settings used by the manual, and a second reading of the changed tests |
| [costs-of-version-5](costs-of-version-5.md) | What the fixes since 044f7a6 cost |
| [costs-of-version-6](costs-of-version-6.md) | A rush before and after the rules of version 6 |
| [rush-with-the-core](rush-with-the-core.md) | A rush before and after the merge of the core, and whose its disk waits are |
| [last-figures](last-figures.md) | The last runs of release 6, beside 7abad894 and QEMU, and what got worse |
| [freezes-tried](freezes-tried.md) | The check of the memory, the pages and the clock, tried by a second person |
| [open-bugs](open-bugs.md) | The open bugs that have no test yet |
| [set-aside-work](set-aside-work.md) | Unreleased features in the history, and the fixes that were taken from them |
| [promise-check-of-the-data-path](promise-check-of-the-data-path.md) | The check of the promises after the new data path |
| [trying-version-4](trying-version-4.md) | Trying version 4's features from the manual |
| [promise-check-of-snapshots](promise-check-of-snapshots.md) | The check of the promises after snapshots and off-site copies |
| [promise-check-of-sleep](promise-check-of-sleep.md) | The check of sleep, and of the bound on waivers |
| [promise-check-of-release-6](promise-check-of-release-6.md) | The check of release 6 as it landed, with reloads, moves ahead, sleep and snapshots together |
| [final-promise-check](final-promise-check.md) | The last check of the promises |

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
| [earlier-releases](earlier-releases.md) | The fixes that bd0bd81 and cf2d4c0 listed, and what they cost |
| [sweeps](sweeps.md) | Varying the rush hour's assumptions |
| [northlake](northlake.md) | A whole city's sites on one machine |
| [separate-machines](separate-machines.md) | Driving a cluster on other machines |
| [where-the-time-goes](where-the-time-goes.md) | A whole rush beside its limit: the phases, the machines and the tail |
| [calendars-on-real-nodes](calendars-on-real-nodes.md) | Playing a calendar on real nodes |
| [calendars](calendars.md) | Calendars |
| [month-simulator](month-simulator.md) | Simulating a month |
| [quick-ci](quick-ci.md) | A quick CI |
| [second-reading-of-version-6](second-reading-of-version-6.md) | A second reading of the changed tests, the new CI and the writes into QEMU |
| [reproductions-under-version-6](reproductions-under-version-6.md) | What the reproductions of old bugs showed after protocol version 6 |
| [rare-unit-failures](rare-unit-failures.md) | Finding the quick tests that fail once in hundreds of runs |
| [one-queue-ci](one-queue-ci.md) | One queue for the tests that judge time |
| [stalled-daemons](stalled-daemons.md) | The real clusters, with daemons that stand still now and then |
| [withheld-cores](withheld-cores.md) | The audit on a host that withholds its cores |

## Older names

Older entries name packages by paths such as `internal/ledger`. They now lie in the folders that [docs/dev/architecture.md](../docs/dev/architecture.md#packages) lists. Some names have also changed:

| In older entries | Today |
|---|---|
| warden | `failureDetector` |
| steward | `orderRunner` |
| sexton | `reaper` |
| muster | name sync |
| errand | task |
| the package `link` | `net/uplink`, with its decisions in `policy` |
| the package `precopy` | `move/send`, `move/receive` and their neighbours |

## Bugs

Each file says how a bug showed, its cause, its fix and what that cost. The [known issues](../README.md#known-issues) are those that are open.

| Entry | Subject |
|---|---|
| [abandoned-caller-stalls-port](bugs/abandoned-caller-stalls-port.md) | A client that gave up stalled a loopback port for 2 s |
| [abandoned-connections-pile-up](bugs/abandoned-connections-pile-up.md) | Connections that their clients had given up waited for ever |
| [accents-dropped](bugs/accents-dropped.md) | A viewer that sends only characters lost its accented letters |
| [accept-error-ends-connect](bugs/accept-error-ends-connect.md) | One failure to accept ended `connect` |
| [accept-error-ends-daemon](bugs/accept-error-ends-daemon.md) | One failure to accept ended `disk serve`, a daemon or a guest |
| [added-site-hides-lost-majority](bugs/added-site-hides-lost-majority.md) | A site that was added during a cut hid that the lost sites keep each other running |
| [added-site-keeps-lost-one-running](bugs/added-site-keeps-lost-one-running.md) | A site that is added during a cut keeps a lost one running |
| [admin-connect-leaves-no-event](bugs/admin-connect-leaves-no-event.md) | An admin could use or copy anybody's desktop, and no event said so |
| [admin-connect-takes-desktop](bugs/admin-connect-takes-desktop.md) | An admin's `connect` pulled a desktop away from its user |
| [ailing-replica-left-out](bugs/ailing-replica-left-out.md) | A move went onto two replicas, though the third needed only a moment |
| [alarm-advises-useless-recover](bugs/alarm-advises-useless-recover.md) | An alarm advised a recovery that could not help |
| [alarm-claims-a-reboot](bugs/alarm-claims-a-reboot.md) | An alarm said that a desktop with wrong memory had been rebooted, when it had not |
| [answered-lookups-stop-dns](bugs/answered-lookups-stop-dns.md) | Answered lookups stopped all of a guest's DNS |
| [any-node-revokes-or-pauses](bugs/any-node-revokes-or-pauses.md) | One node's word revokes tokens, or pauses moves, at every site |
| [api-ignores-unknown-fields](bugs/api-ignores-unknown-fields.md) | A misspelt or missing JSON field made an order do more than was meant |
| [arriving-move-fills-site](bugs/arriving-move-fills-site.md) | Arriving moves fill a site's disks, and stop its own desktops |
| [assign-after-restore-gives-no-token](bugs/assign-after-restore-gives-no-token.md) | `desktop assign` did not let a user back into their restored desktop |
| [assign-hands-over-memory](bugs/assign-hands-over-memory.md) | `desktop assign` handed over the last user's memory |
| [assign-misses-token](bugs/assign-misses-token.md) | `desktop assign` misses a token whose site is silent |
| [audit-blames-new-host](bugs/audit-blames-new-host.md) | The audit failed on a fault that met a desktop's new host |
| [audit-can-fail](bugs/audit-can-fail.md) | A virtual machine's move arrived with no checksums on record |
| [audit-finds-processes-late](bugs/audit-finds-processes-late.md) | The audit found desktops' processes late, and so saw stops that never were |
| [audit-knows-no-rescue](bugs/audit-knows-no-rescue.md) | The audit failed whenever a move gave way to a flight from a full disk |
| [audit-late-looks](bugs/audit-late-looks.md) | The audit took a standby for a second owner, and a late look for a freeze |
| [backup-holds-cluster-key](bugs/backup-holds-cluster-key.md) | A node's backup held the cluster's key |
| [backup-in-cutover-runs-twice](bugs/backup-in-cutover-runs-twice.md) | A site that was restored to the middle of an arrival ran the desktop twice |
| [backup-in-review-keeps-user](bugs/backup-in-review-keeps-user.md) | A backup that was made during a review gave a desktop back to its former user |
| [backup-mixes-two-stores](bugs/backup-mixes-two-stores.md) | A backup that was copied over a replica could mix two stores |
| [backup-runbook-mixes-stores](bugs/backup-runbook-mixes-stores.md) | The runbook unpacked a backup over the old files |
| [bios-clone-needs-swtpm](bugs/bios-clone-needs-swtpm.md) | A clone of a BIOS guest needed swtpm |
| [bookings-dropped-for-a-silent-site](bugs/bookings-dropped-for-a-silent-site.md) | A silent site's bookings were dropped |
| [boot-crowd-stalls-disks](bugs/boot-crowd-stalls-disks.md) | Running desktops waited for their disks while many others booted |
| [boot-loop-shown-running](bugs/boot-loop-shown-running.md) | A guest that reset without end was shown as running |
| [both-leaders-off-wan](bugs/both-leaders-off-wan.md) | Two nodes that have both lost their WAN do not reach each other |
| [both-twins-held](bugs/both-twins-held.md) | Both copies of a desktop can be held |
| [brief-eio-reboots-desktop](bugs/brief-eio-reboots-desktop.md) | Six seconds of I/O errors at the host rebooted its desktop |
| [broken-log-pipe-kills-daemon](bugs/broken-log-pipe-kills-daemon.md) | A daemon died when the reader of its log ended |
| [broken-move-retried-without-limit](bugs/broken-move-retried-without-limit.md) | A move that always broke was retried for ever |
| [bulk-create-gives-desktop-away](bugs/bulk-create-gives-desktop-away.md) | `bulk-create` gave a leaver's desktop to a newcomer |
| [bulk-create-misses-lost-name](bugs/bulk-create-misses-lost-name.md) | `bulk-create` half did a sheet that named a lost desktop |
| [bulk-create-unusable-site](bugs/bulk-create-unusable-site.md) | A sheet was half carried out, and reported as refused |
| [busy-cores-long-freeze](bugs/busy-cores-long-freeze.md) | A daemon that kept waiting for cores began pauses all the same |
| [busy-vm-stopped-by-move](bugs/busy-vm-stopped-by-move.md) | A move kept stopping a virtual machine whose disk was busy |
| [call-signed-for-a-witness](bugs/call-signed-for-a-witness.md) | A call was signed for each node that its client only asked about another |
| [cancelled-dials-cause-detour](bugs/cancelled-dials-cause-detour.md) | Cancelled dials sent a healthy path on a detour |
| [cancelled-move-leaves-save](bugs/cancelled-move-leaves-save.md) | A sleeper's cancelled move leaves its saved memory at the destination |
| [cancelled-move-listed-superseded](bugs/cancelled-move-listed-superseded.md) | A cancelled move was listed as superseded |
| [cancelled-move-pins-standby](bugs/cancelled-move-pins-standby.md) | The standby of a cancelled move does not give way to a full disk |
| [cancelled-move-returns-after-rescue](bugs/cancelled-move-returns-after-rescue.md) | A move that had given way to a rescue could not be cancelled |
| [cancelled-upload-outlives-desktop](bugs/cancelled-upload-outlives-desktop.md) | A cancelled upload went on for most of a minute |
| [catching-up-node-refuses-moves](bugs/catching-up-node-refuses-moves.md) | A site took moves while a node was down, and refused them while it repaired |
| [census-awaits-former-voter](bugs/census-awaits-former-voter.md) | A site waited for a node that no longer voted |
| [changed-mac-loses-network](bugs/changed-mac-loses-network.md) | A guest that changed its MAC address had no network |
| [chown-makes-power-cut-a-restore](bugs/chown-makes-power-cut-a-restore.md) | After a change of owner, a clean power cut passed for a restore |
| [ci-lanes-starve-audit](bugs/ci-lanes-starve-audit.md) | The audit failed in CI beside the other lanes |
| [client-cache-grows](bugs/client-cache-grows.md) | The client's cache grew for ever |
| [client-sticks-to-node-without-quorum](bugs/client-sticks-to-node-without-quorum.md) | A client kept asking a node without a quorum |
| [clients-stick-to-site-that-cannot-reach-desktop](bugs/clients-stick-to-site-that-cannot-reach-desktop.md) | `connect` and `disk serve` stayed with a node that could not reach the desktop's site |
| [clients-trust-expelled-node](bugs/clients-trust-expelled-node.md) | Clients trusted an expelled node for up to 180 days |
| [clock-ahead-forgets-tokens](bugs/clock-ahead-forgets-tokens.md) | Clocks that were briefly ahead made a site forget live tokens |
| [clock-ahead-locks-clients-out](bugs/clock-ahead-locks-clients-out.md) | A clock that was briefly ahead locked clients out for months |
| [clock-stands-still](bugs/clock-stands-still.md) | A node whose clock stood still runs a stale desktop |
| [clone-has-former-hardware](bugs/clone-has-former-hardware.md) | A clone took its original's earlier hardware |
| [clone-keeps-leavers-seed](bugs/clone-keeps-leavers-seed.md) | A clone of a desktop that release 6 had handed over kept the leaver's password |
| [clone-of-leader-stops-ledger](bugs/clone-of-leader-stops-ledger.md) | A copy of the leader stopped its site's ledger |
| [clone-picks-drained-site](bugs/clone-picks-drained-site.md) | `snapshot clone` was refused if it picked a node at a drained site |
| [closed-client-loses-input](bugs/closed-client-loses-input.md) | The end of what a client wrote before it closed was dropped |
| [closed-folder-stops-vms](bugs/closed-folder-stops-vms.md) | A closed folder that QEMU did not need stopped every virtual machine |
| [closed-viewer-loses-last-keys](bugs/closed-viewer-loses-last-keys.md) | A viewer that typed and closed lost its last keys if QEMU was late |
| [closed-viewers-fill-desktop](bugs/closed-viewers-fill-desktop.md) | Clients that had left in good order filled a desktop |
| [cold-guest-drops-keys](bugs/cold-guest-drops-keys.md) | A guest that had just moved dropped ten keys |
| [cold-index-freezes-daemon](bugs/cold-index-freezes-daemon.md) | A hung disk stopped the whole daemon if a layer's index was not cached |
| [cold-review-resumes-stale-process](bugs/cold-review-resumes-stale-process.md) | A node that is no voter resumes a stale desktop during a review |
| [cold-snapshot-escapes-logbook](bugs/cold-snapshot-escapes-logbook.md) | A snapshot from a planned reboot did not count as restored |
| [cold-upgrade-taken-for-restore](bugs/cold-upgrade-taken-for-restore.md) | A site of protocol version 2 that started on this release took itself for restored |
| [compaction-fills-full-disk](bugs/compaction-fills-full-disk.md) | Compaction filled a full disk, and the nodes flapped |
| [compare-move-refused-late](bugs/compare-move-refused-late.md) | A move whose scans were too slow was refused late, for a wrong reason |
| [compare-tracker-overcommits](bugs/compare-tracker-overcommits.md) | A node with the comparing tracker took 1.6 times its memory |
| [confirmed-variable-lost](bugs/confirmed-variable-lost.md) | A UEFI variable that the guest saw stored was lost with one node |
| [connect-buries-reason](bugs/connect-buries-reason.md) | A user could not see why a stopped desktop did not answer |
| [connect-fails-at-cut-off-site](bugs/connect-fails-at-cut-off-site.md) | `connect` gave up when the nearest site was cut off |
| [connect-follows-name-to-namesake](bugs/connect-follows-name-to-namesake.md) | An admin's `connect` followed a name to another user's desktop |
| [connect-hangs-after-declare-lost](bugs/connect-hangs-after-declare-lost.md) | connect hung once its desktop had resumed in an old epoch |
| [connect-keeps-old-gateways](bugs/connect-keeps-old-gateways.md) | connect never learned of new nodes |
| [connect-moves-pinned-desktop](bugs/connect-moves-pinned-desktop.md) | `connect` with an admin's file moved a pinned desktop |
| [connect-needs-linux](bugs/connect-needs-linux.md) | `connect` for Windows and macOS refused every address |
| [connect-to-stopped-follows-namesake](bugs/connect-to-stopped-follows-namesake.md) | An admin's `connect` that began on a stopped desktop followed the name to another |
| [console-commands-reordered](bugs/console-commands-reordered.md) | Commands that were sent one after another ran in random order |
| [console-conns-fill-desktop](bugs/console-conns-fill-desktop.md) | Closed console connections filled a virtual machine |
| [console-drops-slow-reader](bugs/console-drops-slow-reader.md) | A console's reader that fell 1 MiB behind was disconnected |
| [console-figures](bugs/console-figures.md) | The console's figures differed from the commands' |
| [console-late-undrain](bugs/console-late-undrain.md) | A late Undrain from the console undid a later drain |
| [console-misleads-about-orders](bugs/console-misleads-about-orders.md) | The console misled about moves, drains and forecasts |
| [console-pastes-interleave](bugs/console-pastes-interleave.md) | A paste into a console was mixed with the next one |
| [console-shows-old-as-current](bugs/console-shows-old-as-current.md) | The console showed what it did not know |
| [console-shows-overtaken-as-live](bugs/console-shows-overtaken-as-live.md) | The console showed as live what events had overtaken |
| [console-small-faults](bugs/console-small-faults.md) | Faults of the operators' console |
| [console-sticks-to-cut-off-node](bugs/console-sticks-to-cut-off-node.md) | The web console stayed with a node that had no quorum |
| [console-wakes-no-guest](bugs/console-wakes-no-guest.md) | Typing at the console of a suspended guest got no answer |
| [core-dump-holds-guest-memory](bugs/core-dump-holds-guest-memory.md) | A core dump held the user's memory |
| [create-crowd-crashes-daemons](bugs/create-crowd-crashes-daemons.md) | A crowd of creates used up the machine's threads |
| [create-sticks-to-cut-off-node](bugs/create-sticks-to-cut-off-node.md) | `desktop create` kept asking a node that had no quorum |
| [cut-off-signer-says-revoked](bugs/cut-off-signer-says-revoked.md) | A signer that was cut off said "revoked" of a credential that still worked |
| [cut-off-site-issues-keys](bugs/cut-off-site-issues-keys.md) | In mid-upgrade, a site that was cut off issued tokens that other sites refuse |
| [cut-off-site-keeps-standbys](bugs/cut-off-site-keeps-standbys.md) | A cut-off site stopped its own writes to keep a cache |
| [cut-upload-looks-complete](bugs/cut-upload-looks-complete.md) | An upload that was cut off looked complete in the guest |
| [cutover-in-doubt](bugs/cutover-in-doubt.md) | A cutover in doubt pauses its desktop without limit |
| [cutover-tests-starved](bugs/cutover-tests-starved.md) | The tests of cutovers under faults ran out of cores |
| [daemon-restart-stalls](bugs/daemon-restart-stalls.md) | A daemon's restart held its desktops' disks and connections |
| [damaged-last-copy-wiped](bugs/damaged-last-copy-wiped.md) | One bad byte had the last copy of a disk deleted |
| [damaged-standby-folder-stays](bugs/damaged-standby-folder-stays.md) | A folder that nothing needed could stay on a node |
| [datagram-replayed-after-restart](bugs/datagram-replayed-after-restart.md) | A recorded datagram is accepted once more after a restart |
| [dead-client-blocks-console](bugs/dead-client-blocks-console.md) | A client that died in a paste blocked the console |
| [dead-clock-node-refuses-users](bugs/dead-clock-node-refuses-users.md) | A node with a dead clock refused calls for other sites |
| [dead-leader-understates-reboot](bugs/dead-leader-understates-reboot.md) | A dead leader's desktops had their stop listed too short |
| [dead-site-holds-uplink](bugs/dead-site-holds-uplink.md) | Moves to a dead site took the uplink |
| [dead-site-keeps-client](bugs/dead-site-keeps-client.md) | `connect` took ten seconds to leave a site that had died |
| [dead-sockets-block-each-other](bugs/dead-sockets-block-each-other.md) | Commands that started together failed to replace their dead sockets |
| [deaf-qemu-blocks-supervisor](bugs/deaf-qemu-blocks-supervisor.md) | A viewer's input could hold up a guest's supervisor |
| [debian-image-lacks-updates](bugs/debian-image-lacks-updates.md) | The Debian image lacked security updates, and never booted a newer kernel |
| [decimal-memory-refused](bugs/decimal-memory-refused.md) | A virtual machine could not have 8GB of memory |
| [declare-lost-misses-moving-desktop](bugs/declare-lost-misses-moving-desktop.md) | `declare-lost` missed a desktop that moved while it asked |
| [declare-lost-resumes-old-state](bugs/declare-lost-resumes-old-state.md) | A desktop in doubt resumed in its old epoch after it had run at a lost site |
| [declare-lost-silent-third-site](bugs/declare-lost-silent-third-site.md) | `declare-lost` resumed a desktop that ran at a silent site |
| [declared-lost-site-still-runs](bugs/declared-lost-site-still-runs.md) | A site that was cut off ran on after it was declared lost |
| [default-guest-ruins-disk](bugs/default-guest-ruins-disk.md) | With no guest named, the stand-in wrote over a real image's disk |
| [deleted-desktop-is-recovered](bugs/deleted-desktop-is-recovered.md) | A deleted desktop was recovered, and its ended token worked |
| [deleted-desktop-still-listed](bugs/deleted-desktop-still-listed.md) | A desktop that was deleted at a site which then fell silent was still listed |
| [deleted-in-doubt-has-no-checkpoint](bugs/deleted-in-doubt-has-no-checkpoint.md) | A desktop that was deleted while its source was in doubt had no checkpoint |
| [deleted-snapshot-comes-back](bugs/deleted-snapshot-comes-back.md) | A deleted snapshot came back after a cut, if its desktop had moved |
| [deletion-dies-with-its-site](bugs/deletion-dies-with-its-site.md) | A desktop that was deleted at a site which was then lost could be recovered |
| [demo-leaves-folder](bugs/demo-leaves-folder.md) | Closing the demo's terminal left 404 MB behind |
| [detour-outlasts-its-cut](bugs/detour-outlasts-its-cut.md) | A second cut stalled users whose own path had healed |
| [discard-erases-absent-nodes-disk](bugs/discard-erases-absent-nodes-disk.md) | A discard erased the latest disk on a node that was off |
| [discard-erases-set-aside-disks](bugs/discard-erases-set-aside-disks.md) | Discarding an old standby erased the latest disk |
| [discard-needs-no-plan](bugs/discard-needs-no-plan.md) | `--discard --yes` erased a desktop's only snapshots with no plan read |
| [disk-serve-outlives-restore-again](bugs/disk-serve-outlives-restore-again.md) | A `disk serve` that had only read went on over a restored disk |
| [disk-serve-outlives-restore](bugs/disk-serve-outlives-restore.md) | An open `disk serve` went on over a disk that a restore had put back |
| [disk-serve-outlives-second-recovery](bugs/disk-serve-outlives-second-recovery.md) | `disk serve` outlived `desktop recover` after an earlier `site recover` |
| [disk-serve-outlives-site-recover](bugs/disk-serve-outlives-site-recover.md) | `disk serve` went on with an older disk after `site recover` |
| [disk-serve-outlives-start](bugs/disk-serve-outlives-start.md) | `disk serve` outlived a start of its desktop |
| [disk-serve-stalls](bugs/disk-serve-stalls.md) | `disk serve` stalls when a node that it passes through fails |
| [disk-served-before-verdict](bugs/disk-served-before-verdict.md) | A disk could be served by the record from before its desktop arrived |
| [disks-newer-than-ledgers](bugs/disks-newer-than-ledgers.md) | With only its ledgers restored, a site never booted its desktops |
| [ditto-in-first-column-drops-row](bugs/ditto-in-first-column-drops-row.md) | Ditto marks in the first column dropped a row |
| [dns-first-server-only](bugs/dns-first-server-only.md) | Guests had no DNS while the node's first name server was down |
| [doctor-port-in-use](bugs/doctor-port-in-use.md) | The doctor could fail a sound machine, by chance |
| [doubt-refuses-new-token](bugs/doubt-refuses-new-token.md) | A source in doubt refused a token that its destination had issued |
| [doubt-resets-untouched-connection](bugs/doubt-resets-untouched-connection.md) | A desktop that resumes from doubt resets connections that lost nothing |
| [down-node-blames-scheduler](bugs/down-node-blames-scheduler.md) | A move to a node that was down blamed the link's scheduler |
| [downgrade-forgets-lease](bugs/downgrade-forgets-lease.md) | A site that is put back on an old release forgets the week's lease |
| [drain-advises-pushing-private-disk](bugs/drain-advises-pushing-private-disk.md) | A site's drain advised pushing a user's disk to every site |
| [drain-ends-with-one-copy](bugs/drain-ends-with-one-copy.md) | A site's drain ended while a disk's layer was on one node of its new site |
| [drain-hides-its-flows](bugs/drain-hides-its-flows.md) | A drain did not always say that it would end flows |
| [drain-hides-offsite-copies](bugs/drain-hides-offsite-copies.md) | A drained site's copies were listed as gone |
| [drain-ignores-set-aside-disks](bugs/drain-ignores-set-aside-disks.md) | A site was called empty while it held the only copies of a disk |
| [drain-misses-finished-upload](bugs/drain-misses-finished-upload.md) | A drain did not count a stopped guest's finished upload |
| [drain-misses-unsent-image](bugs/drain-misses-unsent-image.md) | A site was called empty while it had the only copies of another site's image |
| [drain-outruns-audit](bugs/drain-outruns-audit.md) | A drain was done before its node had verified the moves that left it |
| [drain-waits-for-degraded-site](bugs/drain-waits-for-degraded-site.md) | One dead node at another site held up a site's drain |
| [drain-waits-for-move-to-silent-site](bugs/drain-waits-for-move-to-silent-site.md) | A node's drain never ended while a desktop's move waited for the WAN |
| [drained-sites-vouch-for-each-other](bugs/drained-sites-vouch-for-each-other.md) | Two drained sites counted each other's copies of an image |
| [drained-twin-displaces-newer-disk](bugs/drained-twin-displaces-newer-disk.md) | A drained copy displaces a newer disk |
| [dry-run-of-a-dead-desktop](bugs/dry-run-of-a-dead-desktop.md) | A dry run misled about a desktop that was not running |
| [dying-qemu-writes-memory](bugs/dying-qemu-writes-memory.md) | A guest's memory differed after a retry inside its site |
| [early-certificate-shuts-page](bugs/early-certificate-shuts-page.md) | A certificate that was not valid yet replaced the page's good one |
| [ejected-card-stays-gone](bugs/ejected-card-stays-gone.md) | A device that a guest ejected stayed gone through its restarts, and came back at a move |
| [ejected-disk-misses-restart](bugs/ejected-disk-misses-restart.md) | A guest that ejected its disk and restarted at once never booted |
| [emptied-folder-takes-keys](bugs/emptied-folder-takes-keys.md) | Emptying a data folder could delete the node's keys |
| [emptied-run-dir-breaks-tpm](bugs/emptied-run-dir-breaks-tpm.md) | A guest's TPM failed for good after run_dir was emptied |
| [emptied-run-dir-hangs-disks](bugs/emptied-run-dir-hangs-disks.md) | Desktops hung on their disks after run_dir was emptied |
| [emptied-run-dir-leaks-guests](bugs/emptied-run-dir-leaks-guests.md) | Guests kept their memory for ever after run_dir was emptied |
| [emptied-run-dir-loses-ledger-mark](bugs/emptied-run-dir-loses-ledger-mark.md) | An emptied run folder made a later restart pass for a restore |
| [emptied-run-dir-reboots](bugs/emptied-run-dir-reboots.md) | After run_dir was emptied, the daemon's next restart rebooted its desktops |
| [emptied-run-dir-reboots-later](bugs/emptied-run-dir-reboots-later.md) | A run_dir that was once emptied cost later desktops their memory |
| [emptied-store-spreads](bugs/emptied-store-spreads.md) | A copy that vanished under its daemon emptied the other two |
| [empty-allow-list-leaks-by-dns](bugs/empty-allow-list-leaks-by-dns.md) | A guest that was allowed nothing could pass data out by DNS |
| [empty-data-folders-wipe-site](bugs/empty-data-folders-wipe-site.md) | A site that once started on empty folders deleted its real ones |
| [emulator-memory-not-counted](bugs/emulator-memory-not-counted.md) | QEMU's own memory was not counted |
| [ended-token-leaves-guest-waiting](bugs/ended-token-leaves-guest-waiting.md) | A guest's program waited for ever for a client that had been cut off |
| [era-heard-out-of-order](bugs/era-heard-out-of-order.md) | A site kept a witness's earlier era, so that its next power cut waited for a silent site |
| [erase-repeat-refused](bugs/erase-repeat-refused.md) | An erasure whose answer was lost was reported as refused |
| [erase-takes-layer-of-rollout](bugs/erase-takes-layer-of-rollout.md) | An erasure deleted the last copy of a layer that another site awaited |
| [erase-takes-removed-image](bugs/erase-takes-removed-image.md) | Erasing a desktop takes the layer of an identical image that was removed |
| [erase-takes-replaced-image](bugs/erase-takes-replaced-image.md) | Erasing a trial desktop erased a replaced image at once |
| [erased-desktop-comes-back](bugs/erased-desktop-comes-back.md) | An order at a site that is cut off is lost with that site |
| [erased-namesake-stays-aside](bugs/erased-namesake-stays-aside.md) | An erased desktop's disk stays aside at a site that is half upgraded |
| [erasure-fails-backup](bugs/erasure-fails-backup.md) | An erasure made `node backup` fail |
| [erasure-misses-set-aside](bugs/erasure-misses-set-aside.md) | An erasure missed a copy that was set aside |
| [evenly-filled-host-reboots](bugs/evenly-filled-host-reboots.md) | A host that filled a little before its peers rebooted its desktops |
| [eviction-trusts-hostless-site](bugs/eviction-trusts-hostless-site.md) | A standby was given up because its desktop's site answered |
| [expel-counts-lost-nodes](bugs/expel-counts-lost-nodes.md) | `roster expel` waited for nodes that were lost |
| [expel-ignores-set-aside-disk](bugs/expel-ignores-set-aside-disk.md) | The last step of a removal locked out a node that was not empty |
| [expelled-node-gets-credentials](bugs/expelled-node-gets-credentials.md) | Nodes passed tokens to an expelled node's keys |
| [expelled-node-keeps-memory](bugs/expelled-node-keeps-memory.md) | An expelled node kept a paused process, with its user's memory |
| [expired-admin-keeps-disk](bugs/expired-admin-keeps-disk.md) | An expired admin went on using a disk |
| [expiry-by-node-clock](bugs/expiry-by-node-clock.md) | A node whose clock was behind took expired tokens |
| [export-after-rollback-loses-firmware](bugs/export-after-rollback-loses-firmware.md) | An export after a growth or a rollback lost the variables and the TPM |
| [export-ignores-uplink](bugs/export-ignores-uplink.md) | An export ignores the uplink's schedule |
| [export-position-picks-older-copy](bugs/export-position-picks-older-copy.md) | `node export` pointed to the older of two checkpoints |
| [export-replaces-file](bugs/export-replaces-file.md) | An export replaced a file that appeared meanwhile |
| [export-revives-erased-layer](bugs/export-revives-erased-layer.md) | An export brought an erased desktop's disk back |
| [export-saves-namesake](bugs/export-saves-namesake.md) | An export saved another desktop of the same name |
| [failed-disk-leaks-ledger-replies](bugs/failed-disk-leaks-ledger-replies.md) | A daemon whose disk had failed grew without end |
| [failed-sync-layer-trusted](bugs/failed-sync-layer-trusted.md) | A layer whose sync failed counted as a good copy |
| [failing-boot-stays](bugs/failing-boot-stays.md) | A boot that kept failing stayed on its node, with no alarm |
| [failover-returns-to-hung-host](bugs/failover-returns-to-hung-host.md) | A failover went back to the host whose disk hung, for ever |
| [failover-to-node-without-layer](bugs/failover-to-node-without-layer.md) | A desktop was given to a node that had no room for its image |
| [false-lost-writes-alarm](bugs/false-lost-writes-alarm.md) | Two sound machines that restarted together raised an alarm about lost writes |
| [false-word](bugs/false-word.md) | An operator's false word can run a desktop twice |
| [far-guests-starved](bugs/far-guests-starved.md) | Moves of distant emulated guests were refused in CI |
| [firewall-drops-move-reset](bugs/firewall-drops-move-reset.md) | A guest with a firewall was not told that a move had ended its connections |
| [firmware-tidying-called-unbootable](bugs/firmware-tidying-called-unbootable.md) | About every 57th UEFI boot took minutes, and the disk was blamed |
| [first-ailment-hides-full-disk](bugs/first-ailment-hides-full-disk.md) | A lossy port hid a full disk |
| [first-site-restore-ends-tokens-elsewhere](bugs/first-site-restore-ends-tokens-elsewhere.md) | A restore of the first site ends tokens elsewhere |
| [forbidden-tcp-gets-no-detour](bugs/forbidden-tcp-gets-no-detour.md) | A rule that forbids only TCP between two neighbours got no detour |
| [forecast-ignores-cores](bugs/forecast-ignores-cores.md) | The forecast said 100% for sites that were short of cores |
| [forecast-shown-stale](bugs/forecast-shown-stale.md) | The console showed an old forecast as live |
| [foreign-ledger-same-names](bugs/foreign-ledger-same-names.md) | A ledger from another cluster with the same names was not noticed |
| [foreign-ledger-takes-site](bugs/foreign-ledger-takes-site.md) | Another site's backup on one node took the site over |
| [forgotten-cutover-resumes-source](bugs/forgotten-cutover-resumes-source.md) | A source resumes after its destination's ledger has forgotten the cutover |
| [forgotten-snapshots-outlive-erasure](bugs/forgotten-snapshots-outlive-erasure.md) | A forgotten site's snapshots were erased late, or never |
| [forgotten-standby-after-move](bugs/forgotten-standby-after-move.md) | A desktop moved away without a standby that a snapshot had forgotten |
| [forks-share-a-term](bugs/forks-share-a-term.md) | Two ledgers that were forced from one index passed for one |
| [format-change-breaks-viewer](bugs/format-change-breaks-viewer.md) | A change of colour depth during an update ended the viewer |
| [freeze-ends-before-lease](bugs/freeze-ends-before-lease.md) | A move's reported freeze left out the wait for its new host's lease |
| [frozen-guest-loses-time](bugs/frozen-guest-loses-time.md) | A guest on the HPET loses time if its node is frozen |
| [full-desktop-drops-silent-client](bugs/full-desktop-drops-silent-client.md) | A full desktop dropped a client that had been silent for 5 s |
| [full-disk-create-says-refused](bugs/full-disk-create-says-refused.md) | `desktop create` said that it was refused, and the desktop later ran |
| [full-disk-loses-lease](bugs/full-disk-loses-lease.md) | A disk that stayed full for thousands of entries could cost its node's lease |
| [full-disk-wait-not-recorded](bugs/full-disk-wait-not-recorded.md) | A write's wait for room is not on record |
| [full-host-drain-never-pauses](bugs/full-host-drain-never-pauses.md) | A desktop whose write had met a full disk could not be drained |
| [full-host-reboots-its-desktops](bugs/full-host-reboots-its-desktops.md) | A host whose disk filled rebooted its desktops in mid-drain |
| [full-peer-never-recovers](bugs/full-peer-never-recovers.md) | A peer that writes have filled stays full after they are trimmed |
| [full-porter-blocks-push](bugs/full-porter-blocks-push.md) | One node without room kept a pushed image from its whole site |
| [full-run-dir-kills-uefi-guest](bugs/full-run-dir-kills-uefi-guest.md) | A full `run_dir` hung a UEFI guest at its next move |
| [full-site-says-not-ready](bugs/full-site-says-not-ready.md) | A move into a site whose disks were all full gave no cause |
| [full-tmp-stops-vms](bugs/full-tmp-stops-vms.md) | A full temporary folder kept virtual machines down |
| [gateway-change-loses-reply](bugs/gateway-change-loses-reply.md) | A user who changed gateway during a move waited for a search |
| [given-up-block-keeps-alarm](bugs/given-up-block-keeps-alarm.md) | A rotten block that had been given up stayed under its alarm |
| [given-up-checkpoint-halts-later](bugs/given-up-checkpoint-halts-later.md) | A checkpoint that an operator had given up stopped a later boot |
| [grown-disk-at-older-site](bugs/grown-disk-at-older-site.md) | A disk that was grown while an older site was cut off gave I/O errors there |
| [grown-disk-loses-checkpoint](bugs/grown-disk-loses-checkpoint.md) | Growing a disk voided its checkpoints |
| [grown-disk-loses-notes](bugs/grown-disk-loses-notes.md) | Growing a stand-in's disk lost its notes |
| [grown-uefi-clone-never-boots](bugs/grown-uefi-clone-never-boots.md) | A clone of an older UEFI snapshot never booted once it had grown |
| [guess-outlives-lost-site](bugs/guess-outlives-lost-site.md) | A guess at a user that rested on a lost site shut them out later |
| [guest-broadcast-reaches-nodes](bugs/guest-broadcast-reaches-nodes.md) | A guest reached its node by broadcast |
| [guest-dns-leak](bugs/guest-dns-leak.md) | A guest can look up the site's private names |
| [guest-flows-never-freed](bugs/guest-flows-never-freed.md) | A hung server kept a guest's connections for ever |
| [guest-lacks-avx2](bugs/guest-lacks-avx2.md) | Every guest has a processor without AVX2 |
| [guest-network-gaps](bugs/guest-network-gaps.md) | Inward connections beyond 512 got no reset when their client went |
| [half-close-cuts-upload](bugs/half-close-cuts-upload.md) | An upload was cut off ten seconds after the guest closed its own half |
| [half-upgraded-restore-revives-token](bugs/half-upgraded-restore-revives-token.md) | A restore of a half-upgraded site revived a revoked token |
| [halted-vm-shown-running](bugs/halted-vm-shown-running.md) | A machine that QEMU had halted was listed as running |
| [handover-needs-no-warrant](bugs/handover-needs-no-warrant.md) | One node's word that a desktop has changed hands is believed |
| [hangup-leaves-files](bugs/hangup-leaves-files.md) | Closing a terminal left `disk serve`'s folder behind |
| [hangup-leaves-socket](bugs/hangup-leaves-socket.md) | A socket that `connect` left behind kept it from starting again |
| [hangup-looks-complete](bugs/hangup-looks-complete.md) | Killing connect made half an answer look whole |
| [harmless-plan-binds-nothing](bugs/harmless-plan-binds-nothing.md) | A plan that gave up nothing let `--yes` give up anything |
| [held-key-repeats-in-outage](bugs/held-key-repeats-in-outage.md) | A key that was down as the network failed repeated until the user was back |
| [held-move-forecasts-arrival](bugs/held-move-forecasts-arrival.md) | A move that could not send said that it should arrive in 0 ms |
| [hiccup-holds-moves](bugs/hiccup-holds-moves.md) | A daemon with a short stop every few seconds held moves for good |
| [history-inexact](bugs/history-inexact.md) | An event was recorded twice, and piled stalls were overstated |
| [history-loses-events](bugs/history-loses-events.md) | The history could lose an expulsion, a new credential or an opened disk |
| [home-never-expected](bugs/home-never-expected.md) | A desktop that had never left work was not expected home |
| [host-believes-gateway](bugs/host-believes-gateway.md) | A host believed any gateway that named a token |
| [host-disk-stalls](bugs/host-disk-stalls.md) | Writes wait for the host's disk, though two replicas are sound |
| [host-fails-in-freeze](bugs/host-fails-in-freeze.md) | A fault at the old or the new host inside the freeze stretches it |
| [host-pause-holds-freeze](bugs/host-pause-holds-freeze.md) | A pause of the source's daemon holds a freeze for as long as it lasts |
| [host-without-peers-never-resigns](bugs/host-without-peers-never-resigns.md) | A host that reached neither peer held its writes for ever |
| [hung-boot-waits-for-ever](bugs/hung-boot-waits-for-ever.md) | A process that hung as it booted left its desktop starting for ever |
| [hung-calls-block-cached-reads](bugs/hung-calls-block-cached-reads.md) | A few desktops' hung calls blocked every desktop's cached reads |
| [hung-desktop-looks-well](bugs/hung-desktop-looks-well.md) | A desktop whose process had hung was shown as running |
| [hung-disk-blocks-import](bugs/hung-disk-blocks-import.md) | One hung disk blocked every import at its site |
| [hung-host-disk](bugs/hung-host-disk.md) | A disk that hung held its desktops' writes for ever |
| [hung-host-holds-resize](bugs/hung-host-holds-resize.md) | A desktop whose disk was grown on a hung host ran nowhere |
| [hung-keeper-holds-move](bugs/hung-keeper-holds-move.md) | A move waited for ever for a keeper whose disk hung |
| [hung-log-reboots-desktops](bugs/hung-log-reboots-desktops.md) | A log that blocked stopped the daemon, and rebooted its desktops |
| [hung-new-process-holds-moves](bugs/hung-new-process-holds-moves.md) | A guest's process that hung as it started was waited for without limit |
| [hung-qemu-move-never-ends](bugs/hung-qemu-move-never-ends.md) | A move of a guest whose QEMU hung never ended |
| [hung-save-read](bugs/hung-save-read.md) | A hung read of saved memory kept a sleeper from waking |
| [idle-disk-serve-outlives-delete](bugs/idle-disk-serve-outlives-delete.md) | An idle disk serve outlived its desktop's deletion |
| [idle-flows-test-race](bugs/idle-flows-test-race.md) | The uplink's tests failed now and then |
| [idle-move-keeps-stale-round-trip](bugs/idle-move-keeps-stale-round-trip.md) | An idle desktop's move was refused for a round trip that the link no longer had |
| [idle-stop-ends-disk-serve](bugs/idle-stop-ends-disk-serve.md) | A stop that did nothing ended `disk serve` later |
| [idle-wan-cut-no-alarm](bugs/idle-wan-cut-no-alarm.md) | An idle node's loss of its WAN raised no alarm for half a minute |
| [image-read-blocks-rescue](bugs/image-read-blocks-rescue.md) | One failed read of the image kept a failing host from being drained |
| [import-follows-a-users-backing-file](bugs/import-follows-a-users-backing-file.md) | One user's qcow2 file could bring the next one's disk with it |
| [import-makes-user-a-newcomer](bugs/import-makes-user-a-newcomer.md) | `desktop import` took its user for a newcomer, and said nothing |
| [import-passed-to-failing-disk](bugs/import-passed-to-failing-disk.md) | An import is passed to a node whose disk refuses writes |
| [import-refused-by-one-full-node](bugs/import-refused-by-one-full-node.md) | An import was refused if the node that it reached lacked room |
| [input-after-revocation](bugs/input-after-revocation.md) | A token went on working while a sweep asked its age |
| [interrupted-import-outlives-erasure](bugs/interrupted-import-outlives-erasure.md) | An interrupted import left a user's disk on the nodes |
| [invitation-outlives-revocation](bugs/invitation-outlives-revocation.md) | A revoked admin could still add a node |
| [keep-6m-is-minutes](bugs/keep-6m-is-minutes.md) | `--keep 6m` erased a disk after six minutes |
| [keep-mine-drops-last-copy](bugs/keep-mine-drops-last-copy.md) | Keep mine and a reload dropped the last copy |
| [keeper-out-of-reach](bugs/keeper-out-of-reach.md) | A move failed with a false cause if only its standby's keeper was out of reach |
| [key-repeats-at-a-move](bugs/key-repeats-at-a-move.md) | A key was doubled at a move |
| [killed-restore-outlives-erasure](bugs/killed-restore-outlives-erasure.md) | A killed `node restore` left disks that no erasure reached |
| [large-desktop-refused](bugs/large-desktop-refused.md) | A large desktop moves only from a host with idle cores |
| [large-window-collapses](bugs/large-window-collapses.md) | A large TigerVNC window collapses |
| [late-order-gaps](bugs/late-order-gaps.md) | What the guards on late orders leave |
| [loose-words](bugs/loose-words.md) | Plans, lists and errors that mislead |
| [lost-ledger-leaves-snapshots](bugs/lost-ledger-leaves-snapshots.md) | A lost ledger left snapshots that no command listed or erased |
| [lost-ledger-skips-upgrade](bugs/lost-ledger-skips-upgrade.md) | A ledger that was begun again took every node for upgraded |
| [lost-only-witness-holds-recovery](bugs/lost-only-witness-holds-recovery.md) | A lost site stayed another's only witness for ever |
| [named-snapshots-fill-disk](bugs/named-snapshots-fill-disk.md) | Named snapshots could fill a disk |
| [narrow-link-overrun](bugs/narrow-link-overrun.md) | Moves overrun a narrow uplink |
| [new-keys-strand-at-old-site](bugs/new-keys-strand-at-old-site.md) | A desktop with new SSH keys was moved to a site that could not boot it |
| [new-microsoft-key-not-trusted](bugs/new-microsoft-key-not-trusted.md) | A loader with Microsoft's present signature got no Secure Boot |
| [new-user-removes-before-create](bugs/new-user-removes-before-create.md) | `--new-user` removes the last user even if the desktop is then refused |
| [next-swtpm-stops-uefi](bugs/next-swtpm-stops-uefi.md) | No UEFI desktop started with swtpm's next release |
| [no-key-rotation](bugs/no-key-rotation.md) | The cluster's key cannot be replaced |
| [node-remove-waits-for-silent-site](bugs/node-remove-waits-for-silent-site.md) | `node remove` hung while another site was silent, and blamed the disks |
| [offsite-copy-without-its-layer](bugs/offsite-copy-without-its-layer.md) | An off-site copy was listed after its only layer was lost |
| [old-snapshot-deletion-forgotten](bugs/old-snapshot-deletion-forgotten.md) | A deleted snapshot came back with a node that was off for 128 deletions |
| [outvoted-node-takes-move](bugs/outvoted-node-takes-move.md) | A node that held its desktops still took a move |
| [overload-regression](bugs/overload-regression.md) | An overloaded link has fewer trips on time than with 7abad894 |
| [page-faults-left](bugs/page-faults-left.md) | Small faults that are left on the users' page |
| [placement-ignores-uefi](bugs/placement-ignores-uefi.md) | Placement ignored a missing swtpm or firmware |
| [private-flag-erases-shared-image](bugs/private-flag-erases-shared-image.md) | One field of `CreateDesktop` had a shared image erased with the desktop |
| [refused-snapshot-delete-deletes](bugs/refused-snapshot-delete-deletes.md) | On a full disk, `snapshot delete` was refused and deleted all the same |
| [regrown-rollback-loses-tpm](bugs/regrown-rollback-loses-tpm.md) | A rollback after a recovery lost the TPM and the variables |
| [reset-upload-is-acknowledged](bugs/reset-upload-is-acknowledged.md) | An upload that its server had turned down was acknowledged to its end |
| [restore-boots-half-arrived](bugs/restore-boots-half-arrived.md) | A restored site booted a half-copied standby |
| [restore-boots-half-rollback](bugs/restore-boots-half-rollback.md) | A restored site booted a half rolled-back disk |
| [retaken-snapshot-has-two-disks](bugs/retaken-snapshot-has-two-disks.md) | One named snapshot came to be two disks |
| [revoked-token-works-a-week](bugs/revoked-token-works-a-week.md) | A revoked token works for a week at a site that is cut off |
| [screens-starve-short-shift](bugs/screens-starve-short-shift.md) | Screens starve a backlog of moves |
| [secure-boot-shown-but-off](bugs/secure-boot-shown-but-off.md) | A desktop was shown with Secure Boot, and had none |
| [sending-counts-as-answering](bugs/sending-counts-as-answering.md) | A user who was kept out of a virtual machine was never told |
| [sheet-joins-numbers](bugs/sheet-joins-numbers.md) | A sheet read "1 30m" as 130 minutes |
| [sheet-times-ignore-summer-time](bugs/sheet-times-ignore-summer-time.md) | A sheet's times are an hour out once the clocks change |
| [silent-node-looks-empty](bugs/silent-node-looks-empty.md) | A silent node looked empty, so a plan could pass for whole |
| [site-drain-forgets-snapshots](bugs/site-drain-forgets-snapshots.md) | A site's drain called it empty while it had a snapshot's only copies |
| [sleep-eats-snapshots](bugs/sleep-eats-snapshots.md) | Saved memory pushed out other desktops' snapshots and off-site copies |
| [sleep-order-breaks-served-disk](bugs/sleep-order-breaks-served-disk.md) | `desktop sleep` cut off the client of a served disk |
| [slow-cut-lost-to-paste](bugs/slow-cut-lost-to-paste.md) | A paste can replace a cut that the guest is slow to report |
| [snapshots-hidden-by-older-site](bugs/snapshots-hidden-by-older-site.md) | Snapshots could not be read while their desktop was at a site of 7abad894 |
| [snapshots-on-own-volume-never-taken](bugs/snapshots-on-own-volume-never-taken.md) | Scheduled snapshots failed for ever, in silence |
| [snapshots-unlisted](bugs/snapshots-unlisted.md) | What lists and plans miss of snapshots and off-site copies |
| [stale-off-site-copies](bugs/stale-off-site-copies.md) | A commuter's off-site copy can be 15 hours old |
| [stop-after-reload-kills](bugs/stop-after-reload-kills.md) | After a reload, `systemctl stop` killed the daemon |
| [stopped-site-looks-healthy](bugs/stopped-site-looks-healthy.md) | No metric showed that a site kept its users out |
| [kept-out-user-told-unreachable](bugs/kept-out-user-told-unreachable.md) | A user who was kept out was told that the cluster could not be reached |
| [keys-inside-data-folder](bugs/keys-inside-data-folder.md) | `init` put the keys inside the data folder |
| [killed-host-reboot-too-short](bugs/killed-host-reboot-too-short.md) | An outage of 15 s was recorded as a reboot of 41 ms |
| [kv-multi-runs-at-once](bugs/kv-multi-runs-at-once.md) | A write in a discarded transaction took effect |
| [kvm-unguarded](bugs/kvm-unguarded.md) | Nothing stopped a move between accelerators |
| [lab-clock-shortens-freezes](bugs/lab-clock-shortens-freezes.md) | A driven run could pass a freeze of 555 ms |
| [lagging-node-builds-old-image](bugs/lagging-node-builds-old-image.md) | A node that lagged built a desktop on a replaced image |
| [lagging-node-denies-desktop](bugs/lagging-node-denies-desktop.md) | A node that lagged said that a new desktop did not exist |
| [lagging-node-refuses-new-token](bugs/lagging-node-refuses-new-token.md) | A node that lagged refused a token that had just been issued |
| [lapsed-token-returns-with-desktop](bugs/lapsed-token-returns-with-desktop.md) | A leaver's token opened a newcomer's desktop once that was given back |
| [late-declare-lost-node](bugs/late-declare-lost-node.md) | A late `declare-lost` locked out a node that was up |
| [late-delete-takes-new-snapshot](bugs/late-delete-takes-new-snapshot.md) | A late deletion took a newer snapshot of the same name |
| [late-entries-wedge-voter](bugs/late-entries-wedge-voter.md) | Late entries from before a restore wedge the voter that stayed on |
| [late-guest-blames-wan](bugs/late-guest-blames-wan.md) | A guest that answered late was said to have been cut off |
| [late-listener-boots-old-disks](bugs/late-listener-boots-old-disks.md) | Two snapshots booted if the nodes that had heard from them answered late |
| [late-move-by-clock](bugs/late-move-by-clock.md) | A late move or stop undid a later move if clocks differed |
| [late-node-makes-upgrade-a-restore](bugs/late-node-makes-upgrade-a-restore.md) | A late node made an upgrade from protocol version 2 look like a restore |
| [late-orders-by-clock](bugs/late-orders-by-clock.md) | Clocks ranked two moves that saw one revision, and pauses at a silent site |
| [late-purge-takes-later-standby](bugs/late-purge-takes-later-standby.md) | A late purge took a standby from after a restore |
| [late-push-after-rm](bugs/late-push-after-rm.md) | A late `image push` brought back a removed image |
| [late-remove-after-drain](bugs/late-remove-after-drain.md) | A late node remove locked a node out after a later drain |
| [late-seal-says-no](bugs/late-seal-says-no.md) | A peer that sealed late said NO, and left the freeze to the ledger |
| [late-site-recover-locks-out](bugs/late-site-recover-locks-out.md) | A late `site recover` locked out nodes that were back |
| [late-site-recover-other-block](bugs/late-site-recover-other-block.md) | A late `site recover` gave up a block that its operator never saw |
| [late-token-after-revoke](bugs/late-token-after-revoke.md) | A late token issue outlived a revocation |
| [late-token-issue](bugs/late-token-issue.md) | A late token issue landed on a new desktop |
| [later-backup-downs-site](bugs/later-backup-downs-site.md) | One node from a backup that a restore had undone took its site down |
| [later-checkpoint-not-set-aside](bugs/later-checkpoint-not-set-aside.md) | A later checkpoint was dropped or replaced after a restore |
| [layer-wait-blocks-moves](bugs/layer-wait-blocks-moves.md) | Moves that waited for a layer blocked their node |
| [layout-characters-dropped](bugs/layout-characters-dropped.md) | Characters of the guest's layout were dropped |
| [leader-off-wan-stops-moves](bugs/leader-off-wan-stops-moves.md) | One node off the WAN, or two that lose each other, closed a site to moves |
| [leaver-token-opens-namesake](bugs/leaver-token-opens-namesake.md) | A leaver's token opened a newcomer's desktop |
| [ledger-keeps-last-sender](bugs/ledger-keeps-last-sender.md) | A node kept the sender of its last move in memory |
| [left-input-outlives-token](bugs/left-input-outlives-token.md) | The input of a client that had left outlived its token |
| [linked-qemu-never-boots](bugs/linked-qemu-never-boots.md) | A QEMU that was a link to another prefix never started |
| [list-lags-behind-order](bugs/list-lags-behind-order.md) | A list showed an image that had just been removed |
| [list-misses-moving-desktop](bugs/list-misses-moving-desktop.md) | `desktop list` left out a moving desktop |
| [live-backup-restores-blank-disk](bugs/live-backup-restores-blank-disk.md) | A backup of running nodes restored the bare image |
| [loan-takes-recoverable-desktop-from-user](bugs/loan-takes-recoverable-desktop-from-user.md) | A returned loan made a newcomer of a user whose lost desktop had a standby |
| [lone-no-stretches-freeze](bugs/lone-no-stretches-freeze.md) | One peer's NO stretched a freeze after the other had crashed |
| [lone-node-delete-exits-0](bugs/lone-node-delete-exits-0.md) | A delete that no other site had heard of exited with 0 |
| [lookups-use-up-flows](bugs/lookups-use-up-flows.md) | DNS queries used up a guest's outward connections |
| [loopback-needs-inet-diag](bugs/loopback-needs-inet-diag.md) | A loopback port answered nobody on a kernel without tcp_diag |
| [loopback-open-to-all](bugs/loopback-open-to-all.md) | Any user of a machine could use another's loopback port |
| [loopback-reorders-clients](bugs/loopback-reorders-clients.md) | A loopback port swapped clients that followed each other |
| [loss-plan-promises-fence-in-upgrade](bugs/loss-plan-promises-fence-in-upgrade.md) | During an upgrade, the plan of a loss promises a fence that is not kept |
| [lost-answer-import-refused](bugs/lost-answer-import-refused.md) | After one lost answer, `desktop import` reported as refused what it had done |
| [lost-desktop-ends-connect](bugs/lost-desktop-ends-connect.md) | An operator's `connect` ended while its desktop was lost |
| [lost-desktop-keeps-leavers-name](bugs/lost-desktop-keeps-leavers-name.md) | A lost desktop kept a leaver's name for ever |
| [lost-desktop-shown-as-nobodys](bugs/lost-desktop-shown-as-nobodys.md) | The plan of a loss showed a user's desktop as nobody's |
| [lost-ledger-sweeps-replicas](bugs/lost-ledger-sweeps-replicas.md) | A site that lost only its ledgers deleted its replicas |
| [lost-mark-fills-standby](bugs/lost-mark-fills-standby.md) | A standby set every checkpoint aside once its desktop had lost its mark |
| [lost-old-node-blocks-set](bugs/lost-old-node-blocks-set.md) | An older node that was declared lost still blocked `desktop set` |
| [lost-writes-alarm-ends-at-move](bugs/lost-writes-alarm-ends-at-move.md) | The alarm about lost writes ended when the desktop moved |
| [marks-go-back-too](bugs/marks-go-back-too.md) | A node that was put back together with its marks could lose writes |
| [memory-copy-blocks-drain](bugs/memory-copy-blocks-drain.md) | A cache on the hung disk blocked the drain |
| [mid-upgrade-backup-runs-twice](bugs/mid-upgrade-backup-runs-twice.md) | Backups from the middle of an upgrade left twins |
| [minority-declares-revoked-token-works](bugs/minority-declares-revoked-token-works.md) | A site that declared the rest lost let a revoked token in |
| [missed-drain-never-retried](bugs/missed-drain-never-retried.md) | A drain that could not begin at once never began |
| [missed-survey-hides-older-node](bugs/missed-survey-hides-older-node.md) | One missed survey hid an older node for a minute |
| [missed-write-says-match](bugs/missed-write-says-match.md) | A move whose tracker had missed a write still said that its checksums matched |
| [mistyped-year-books-half-a-sheet](bugs/mistyped-year-books-half-a-sheet.md) | A mistyped year booked half a sheet |
| [mounted-device-imported](bugs/mounted-device-imported.md) | An import took a block device that was mounted and being written |
| [move-adds-to-round-trip](bugs/move-adds-to-round-trip.md) | A move can add over 500 ms to a user's round trip |
| [move-clears-float-flags](bugs/move-clears-float-flags.md) | A move cleared a guest's floating-point flags |
| [move-clears-x87-selectors](bugs/move-clears-x87-selectors.md) | A move clears the segment selectors of the last x87 instruction |
| [move-drops-acknowledged-upload](bugs/move-drops-acknowledged-upload.md) | A move or a power-off lost an upload that was wholly acknowledged |
| [move-hides-operators-visit](bugs/move-hides-operators-visit.md) | A user was not told of an operator's brief visit to a moving desktop |
| [move-into-hung-process](bugs/move-into-hung-process.md) | A desktop was handed to a process that had hung |
| [move-loses-mouse-clicks](bugs/move-loses-mouse-clicks.md) | A move lost mouse clicks |
| [move-overtaken-within-epoch](bugs/move-overtaken-within-epoch.md) | A move waited on "overtaken by a later change" |
| [move-request-pauses-desktop](bugs/move-request-pauses-desktop.md) | A request to move paused a healthy desktop |
| [move-resets-outward-connections](bugs/move-resets-outward-connections.md) | A move reset a guest's outward connections |
| [move-spins-without-witnesses](bugs/move-spins-without-witnesses.md) | A move ran endless rounds while it lacked witnesses |
| [move-stops-guests-timers](bugs/move-stops-guests-timers.md) | A move stopped a guest's timers for 20 s |
| [name-leaks-in-a-cut](bugs/name-leaks-in-a-cut.md) | A user can tell that another's desktop is at a site that is cut off |
| [names-differ-in-case](bugs/names-differ-in-case.md) | Two desktops' names differed only in letter case |
| [namesake-deletes-resident](bugs/namesake-deletes-resident.md) | `site recover` deleted a disk because another desktop had its name |
| [nat-caller-with-reused-port-hangs](bugs/nat-caller-with-reused-port-hangs.md) | A redirected caller hangs if its source port was used just before |
| [new-node-has-other-guest-policy](bugs/new-node-has-other-guest-policy.md) | A new node gave guests another network policy, and said nothing |
| [new-site-misses-loss](bugs/new-site-misses-loss.md) | A new site never heard of an earlier loss |
| [new-site-refuses-moves](bugs/new-site-refuses-moves.md) | A new site refuses desktops that had been at a lost one |
| [newcomer-drops-left-input](bugs/newcomer-drops-left-input.md) | A newcomer to a full desktop cost a client that had left its input |
| [newer-disks-wedge-site](bugs/newer-disks-wedge-site.md) | Two newer disks that are put back beside a running voter wedge their site |
| [no-fallocate-stops-ledger](bugs/no-fallocate-stops-ledger.md) | Without fallocate, a full disk stopped the ledger |
| [no-inodes-stop-ledger](bugs/no-inodes-stop-ledger.md) | A volume with no free inodes stopped the ledger |
| [no-replica-no-way-out](bugs/no-replica-no-way-out.md) | A desktop that lost every replica could not boot its checkpoint |
| [no-reset-after-guest-restart](bugs/no-reset-after-guest-restart.md) | A waiting connection hung after the guest restarted itself |
| [no-room-for-second-failure](bugs/no-room-for-second-failure.md) | An uneven site was thought to have no room for a second failure |
| [node-down-holds-moves-inside](bugs/node-down-holds-moves-inside.md) | With a node of three down, a running desktop does not move inside its site |
| [node-down-takes-no-moves](bugs/node-down-takes-no-moves.md) | A site with one node down took no moves |
| [node-export-cuts-grown-disk](bugs/node-export-cuts-grown-disk.md) | `node export` cut a grown disk to its image's size |
| [node-export-leaves-half-file](bugs/node-export-leaves-half-file.md) | A killed `node export` left a part under the file's name |
| [node-export-names-former-user](bugs/node-export-names-former-user.md) | `node export` named a former user |
| [node-export-needs-write](bugs/node-export-needs-write.md) | `node export` could not read a read-only volume |
| [node-export-passes-half-standby](bugs/node-export-passes-half-standby.md) | `node export` saved a half-copied standby as if it were whole |
| [node-export-saves-half-replica](bugs/node-export-saves-half-replica.md) | `node export` passed a half-filled replica off as whole |
| [node-export-stops-at-rotten-layer](bugs/node-export-stops-at-rotten-layer.md) | node export saved nothing if one block of the node's layer had rotted |
| [node-export-takes-wrong-image](bugs/node-export-takes-wrong-image.md) | `node export --image` built a disk on any file |
| [node-export-walks-holes](bugs/node-export-walks-holes.md) | `node export` of a large sparse disk did not end |
| [node-invents-token](bugs/node-invents-token.md) | A stolen node could invent a token for a user's next desktop |
| [node-remove-loses-image](bugs/node-remove-loses-image.md) | Replacing a site's nodes lost its images |
| [nodes-see-tokens](bugs/nodes-see-tokens.md) | Every node saw the tokens of those who called through it |
| [nohup-fails-terminal-tests](bugs/nohup-fails-terminal-tests.md) | The tests of a closed terminal failed under `nohup` |
| [non-voter-stays-on-in-restore](bugs/non-voter-stays-on-in-restore.md) | A non-voter that stayed on through a restore was stuck |
| [not-restored-believed](bugs/not-restored-believed.md) | A wrong `--not-restored` let a stale copy run for good |
| [not-restored-ignores-copies](bugs/not-restored-ignores-copies.md) | `--not-restored` was believed by a site that had seen its disks to be copies |
| [notes-doubled-in-composition](bugs/notes-doubled-in-composition.md) | An input method's draft stayed in the notes |
| [notes-lose-last-copy](bugs/notes-lose-last-copy.md) | The notes page saved half an edit, and let last copies go |
| [notes-lost-after-recovery](bugs/notes-lost-after-recovery.md) | A recovered desktop replaced the last copy of its notes |
| [notes-tab-forgets](bugs/notes-tab-forgets.md) | A tab gave up the last copy once it could not place it |
| [odd-file-in-aside-breaks-status](bugs/odd-file-in-aside-breaks-status.md) | A file in `aside` whose name was not UTF-8 broke `status` |
| [off-site-copies-make-trips-late](bugs/off-site-copies-make-trips-late.md) | Off-site copies made trips late on a full link |
| [old-admins-cannot-sign](bugs/old-admins-cannot-sign.md) | Admins of an upgraded cluster could not sign the loss of a site |
| [old-backup-mixes-stores](bugs/old-backup-mixes-stores.md) | A backup from before stores had tags could mix with a newer store |
| [old-finding-refuses-token](bugs/old-finding-refuses-token.md) | A host that lagged refused a token because it had once found it unknown |
| [old-folder-rolls-back-all](bugs/old-folder-rolls-back-all.md) | One data folder that was put back rolled back all three copies |
| [old-source-waits-for-ever](bugs/old-source-waits-for-ever.md) | A move from a host of the last release into a site with a node down never ended |
| [old-supervisor-rebooted-by-move](bugs/old-supervisor-rebooted-by-move.md) | A move could reboot a busy virtual machine that still had a process of 5ede9da |
| [old-trust-file-admits-revoked-admin](bugs/old-trust-file-admits-revoked-admin.md) | After a restore, an old trust file let a revoked admin in |
| [older-notes-called-newer](bugs/older-notes-called-newer.md) | A tab called its older notes the newer ones |
| [older-site-erases-orphans](bugs/older-site-erases-orphans.md) | A create at a site of an older release erased last copies |
| [older-site-shuts-keys-out](bugs/older-site-shuts-keys-out.md) | A site of 044f7a6 could join an upgraded cluster, and refused its keys |
| [one-guest-stops-snapshots](bugs/one-guest-stops-snapshots.md) | One guest could stop all its node's snapshots |
| [one-outage-two-stalls](bugs/one-outage-two-stalls.md) | One outage was listed as two stalls |
| [one-sided-site-loss](bugs/one-sided-site-loss.md) | A site was lost for one site and alive for the others |
| [one-user-fills-gateway](bugs/one-user-fills-gateway.md) | One user could fill a gateway |
| [one-writer-starves-boots](bugs/one-writer-starves-boots.md) | One writer starved a node's boots |
| [choice-undoes-assignment](bugs/choice-undoes-assignment.md) | Choosing a twin undid an assignment of the other |
| [confirm-cannot-be-corrected](bugs/confirm-cannot-be-corrected.md) | `site confirm --restored` ended nothing after a mistaken `--not-restored` |
| [only-site-restore-revives-tokens](bugs/only-site-restore-revives-tokens.md) | A restore of a cluster's only site revived revoked tokens |
| [page-keeps-alt-down](bugs/page-keeps-alt-down.md) | After Alt+Space, the desktop held Alt for good |
| [poll-waits-for-old-release](bugs/poll-waits-for-old-release.md) | During an upgrade of nine or more sites, a node's first question to an old site took 4 s |
| [rebalance-ends-in-silence](bugs/rebalance-ends-in-silence.md) | A rebalance that had done nothing reported success |
| [refused-rollback-takes-effect](bugs/refused-rollback-takes-effect.md) | A rollback that was said to be refused took effect |
| [restore-of-every-site-revives-tokens](bugs/restore-of-every-site-revives-tokens.md) | A restore of all of several sites revived revoked tokens |
| [orphan-nobody-can-decide](bugs/orphan-nobody-can-decide.md) | An alarm named lost desktops that were running |
| [others-reading-widens-yes](bugs/others-reading-widens-yes.md) | One operator's look at a plan widened another's `--yes` |
| [out-of-reach-lists-healthy](bugs/out-of-reach-lists-healthy.md) | A search listed desktops at a dead site that had left it |
| [outage-makes-user-a-newcomer](bugs/outage-makes-user-a-newcomer.md) | A user whose site was down was taken for a newcomer |
| [outage-revives-leavers-token](bugs/outage-revives-leavers-token.md) | A silent site let a leaver's token into a newcomer's desktop |
| [outage-shown-as-queue](bugs/outage-shown-as-queue.md) | A move showed its destination's outage as a queue, and long after its end |
| [outage-splits-tokenless-user](bugs/outage-splits-tokenless-user.md) | A user with no live token was taken for a newcomer while their site was down |
| [outlived-ledger-disowns-desktops](bugs/outlived-ledger-disowns-desktops.md) | A forced ledger that later gave way had disowned live desktops |
| [outward-answer-cut-by-reset](bugs/outward-answer-cut-by-reset.md) | A reset destroyed the answer that came before it |
| [outward-port-reuse-hangs](bugs/outward-port-reuse-hangs.md) | A guest's connections hung after about 1,200 short ones to one server |
| [outward-reset-looks-complete](bugs/outward-reset-looks-complete.md) | A server's reset reached the guest as a clean end of data |
| [pair-peer-fails](bugs/pair-peer-fails.md) | A desktop stands still if its only peer fails as it arrives |
| [pair-slow-host-long-freeze](bugs/pair-slow-host-long-freeze.md) | A slow disk at the new host froze a cutover onto a pair |
| [passphrase-file-keeps-bom](bugs/passphrase-file-keeps-bom.md) | A byte order mark became part of the key's passphrase |
| [pause-checkpoint-hides-later-handover](bugs/pause-checkpoint-hides-later-handover.md) | The checkpoint of a pause hid a later change of user |
| [pause-returns-early](bugs/pause-returns-early.md) | The lab's pause returned before it had taken effect |
| [paused-desktop-cannot-move](bugs/paused-desktop-cannot-move.md) | A desktop that waited for its site lease could not be drained |
| [phantom-standby-confirms-assign](bugs/phantom-standby-confirms-assign.md) | A site with no standby confirmed a change of user, which a recovery undid |
| [piled-stalls-recorded-as-one](bugs/piled-stalls-recorded-as-one.md) | Stalls that piled up were recorded as one |
| [pinned-recovery-says-lost](bugs/pinned-recovery-says-lost.md) | During an upgrade, a recovery was reported as failed though the desktop ran |
| [plain-delete-erases-kept-desktop](bugs/plain-delete-erases-kept-desktop.md) | A plain delete erased a desktop that was to be kept |
| [pointer-never-lines-up](bugs/pointer-never-lines-up.md) | The guest's pointer was hundreds of pixels from the user's |
| [port-connections-leak](bugs/port-connections-leak.md) | connect kept memory for each connection to a port while an earlier one was open |
| [port-dial-times-out](bugs/port-dial-times-out.md) | A connection to a guest's port was reset after 127 s of an outage |
| [port-drops-closed-clients-input](bugs/port-drops-closed-clients-input.md) | A closed client's input to a guest's port was cut short |
| [port-reset-before-server-reads](bugs/port-reset-before-server-reads.md) | A guest's port was reset before its server had read a closed client's input |
| [port-stalls-after-outage](bugs/port-stalls-after-outage.md) | Connections to a guest's port stood still long after an outage |
| [porter-never-gets-pushed-layer](bugs/porter-never-gets-pushed-layer.md) | A site's first node never got a large pushed layer |
| [power-button-dropped](bugs/power-button-dropped.md) | A press of the power button could be dropped |
| [power-cut-awaits-non-voter](bugs/power-cut-awaits-non-voter.md) | After a power cut, a node that stays off keeps its desktops down |
| [power-cut-holds-moves](bugs/power-cut-holds-moves.md) | A dry run did not say that a move would be held |
| [power-cut-in-cutover-sets-aside](bugs/power-cut-in-cutover-sets-aside.md) | A recovery in the middle of a cutover set the source's copies aside |
| [power-cut-in-upgrade-waits-for-old-site](bugs/power-cut-in-upgrade-waits-for-old-site.md) | A power cut during an upgrade waits for a site that cannot answer |
| [power-cut-waits-for-one-old-node](bugs/power-cut-waits-for-one-old-node.md) | A power cut during an upgrade waited for one node of an old site |
| [power-off-drops-last-output](bugs/power-off-drops-last-output.md) | A console's last output was lost when its guest powered off |
| [pre-upgrade-backup-erases-desktop](bugs/pre-upgrade-backup-erases-desktop.md) | A backup from before the upgrade erased a desktop that had been brought back |
| [pre-upgrade-backup-revives-tokens](bugs/pre-upgrade-backup-revives-tokens.md) | An only site's backup from before the upgrade revived revoked tokens |
| [pre-upgrade-backup-runs-twice](bugs/pre-upgrade-backup-runs-twice.md) | A site restored from before its upgrade never reviewed its ledger |
| [private-layer-left-on-one-node](bugs/private-layer-left-on-one-node.md) | An imported desktop was left with one copy of its layer |
| [probe-dial-gives-closed-connection](bugs/probe-dial-gives-closed-connection.md) | A stand-in could be given a closed connection to the lab |
| [push-fills-site](bugs/push-fills-site.md) | One `image push` stopped every desktop's writes at a site |
| [push-publishes-private-import](bugs/push-publishes-private-import.md) | A push published the disk that an interrupted import had left |
| [put-back-before-first-start](bugs/put-back-before-first-start.md) | A host that was put back to before a desktop's first boot emptied its disk |
| [put-back-with-memory](bugs/put-back-with-memory.md) | A node that is put back with its memory can cost acknowledged writes |
| [qemu-outruns-its-lease](bugs/qemu-outruns-its-lease.md) | A stale QEMU computed beside the new owner |
| [qemu-reaches-other-desktops](bugs/qemu-reaches-other-desktops.md) | QEMU could reach the node's other desktops |
| [qemu-reads-keys](bugs/qemu-reads-keys.md) | QEMU could read the node's keys |
| [queued-move-refused](bugs/queued-move-refused.md) | Moves that shared a link were refused as not converging |
| [quick-restart-understates-reboot](bugs/quick-restart-understates-reboot.md) | A quick restart's reboot was listed too short, as if exact |
| [quick-wipe-understates-reboot](bugs/quick-wipe-understates-reboot.md) | A reboot after a quick wipe was listed too short, as if exact |
| [raw-export-imported-as-qcow2](bugs/raw-export-imported-as-qcow2.md) | A raw export that began with a qcow2 file was imported as that file's disk |
| [read-only-host-strands-desktops](bugs/read-only-host-strands-desktops.md) | A host that could not write kept its idle and stopped desktops |
| [read-stuck-on-failed-host](bugs/read-stuck-on-failed-host.md) | A read hung on a host whose disk had failed |
| [ready-ignores-third-replica](bugs/ready-ignores-third-replica.md) | `desktop ready` and the dry run promised a move that would wait |
| [reboot-awaits-absent-voter](bugs/reboot-awaits-absent-voter.md) | One voter reboots while another is down, and the site stops |
| [reboot-crowd-stalls](bugs/reboot-crowd-stalls.md) | A crowd of reboots makes writes wait |
| [reboot-hides-stop-before-it](bugs/reboot-hides-stop-before-it.md) | A reboot hid the stop that came before it |
| [reboot-length-is-rough](bugs/reboot-length-is-rough.md) | A reboot's length can be 2 s too short |
| [reboot-length-too-short](bugs/reboot-length-too-short.md) | A reboot's length left out the time without a quorum |
| [recover-overwrites-checkpoint](bugs/recover-overwrites-checkpoint.md) | An old disk booted, and overwrote a later checkpoint |
| [recover-overwrites-newer-disk](bugs/recover-overwrites-newer-disk.md) | A newer disk that was put back was ignored, and then overwritten |
| [recovery-boots-rotten-checkpoint](bugs/recovery-boots-rotten-checkpoint.md) | `desktop recover` used a rotten checkpoint while another node had it sound |
| [recovery-drops-unseen-checkpoint](bugs/recovery-drops-unseen-checkpoint.md) | A recovery deleted a later checkpoint that the operator was not shown |
| [recovery-forgets-first-user](bugs/recovery-forgets-first-user.md) | A recovered desktop had no user, or an earlier one |
| [recovery-undoes-user-remove](bugs/recovery-undoes-user-remove.md) | A recovery gave a removed user's desktop back to their name |
| [redirected-port-never-answers](bugs/redirected-port-never-answers.md) | A loopback port that is reached through NAT never answered |
| [redo-doubles-notes](bugs/redo-doubles-notes.md) | Undo and redo garbled the notes after another tab's edit |
| [refusals-blamed-on-link](bugs/refusals-blamed-on-link.md) | The report blamed an idle link for refusals |
| [refused-create-in-history](bugs/refused-create-in-history.md) | The history showed a creation that had been refused |
| [refused-import-keeps-disk](bugs/refused-import-keeps-disk.md) | A refused `desktop import` left the user's disk on every node |
| [refused-recovery-never-ends](bugs/refused-recovery-never-ends.md) | A refused recovery closed a site to that desktop |
| [rejected-tcp-reboots-desktops](bugs/rejected-tcp-reboots-desktops.md) | TCP resets between two neighbours rebooted healthy desktops |
| [relayed-revocation-not-owed](bugs/relayed-revocation-not-owed.md) | A site that heard of a revocation late told nobody |
| [reload-drops-last-copy](bugs/reload-drops-last-copy.md) | A tab could give up the last copy of notes that a recovery had lost |
| [reload-drops-unsent-typing](bugs/reload-drops-unsent-typing.md) | A reload dropped typing that the page had promised to keep |
| [removal-check-too-loose](bugs/removal-check-too-loose.md) | `node remove` passed with a tight mix of sizes |
| [removal-skips-rebooting-node](bugs/removal-skips-rebooting-node.md) | A removal that waited for a disk went ahead once its node rebooted |
| [removal-spends-failover-room](bugs/removal-spends-failover-room.md) | `node remove` spent the memory that a site keeps for a failover |
| [removal-vacates-last-standby](bugs/removal-vacates-last-standby.md) | `node remove` erased a standby from all three nodes |
| [removed-mark-never-returns](bugs/removed-mark-never-returns.md) | A mark that was removed under an open replica never came back |
| [removed-users-generation-reused](bugs/removed-users-generation-reused.md) | A newcomer got a removed user's generation |
| [removed-users-move-returns](bugs/removed-users-move-returns.md) | A removed user's move came back after a rescue |
| [removed-voter-blames-network](bugs/removed-voter-blames-network.md) | A restored site that waited for a removed voter blamed the network |
| [renamed-nodes-sweep-replicas](bugs/renamed-nodes-sweep-replicas.md) | Machines that joined under new names deleted their replicas |
| [repeated-recovery-skips-fence](bugs/repeated-recovery-skips-fence.md) | During an upgrade, a repeated `desktop recover` skipped the wait for the fence |
| [repeated-restore-overtakes](bugs/repeated-restore-overtakes.md) | A repeated restore changed the desktop's revision |
| [reset-port-reuse-refused](bugs/reset-port-reuse-refused.md) | A guest's connection was refused if it reused a port that it had just reset |
| [resignation-outlasts-fault](bugs/resignation-outlasts-fault.md) | A desktop rebooted just as its host's disk recovered |
| [rest-before-restore-is-noticed](bugs/rest-before-restore-is-noticed.md) | The simulation came to rest before a restore had been noticed |
| [restart-erases-replaced-image](bugs/restart-erases-replaced-image.md) | A restart erased a replaced image at once |
| [restart-forgets-match](bugs/restart-forgets-match.md) | A daemon's restart forgot that a move had matched |
| [restart-inverts-case](bugs/restart-inverts-case.md) | After a guest restarted itself, letters came in the wrong case |
| [restart-lets-copy-pause-desktop](bugs/restart-lets-copy-pause-desktop.md) | A new daemon took an old lease for a renewal |
| [restart-on-slow-disk-stalls](bugs/restart-on-slow-disk-stalls.md) | A restart on one slow disk stalled writes for five syncs |
| [restart-says-copy-went-back](bugs/restart-says-copy-went-back.md) | A plain restart was reported as a copy that had gone back |
| [restart-waits-for-torn-tail](bugs/restart-waits-for-torn-tail.md) | A daemon's restart on a slow disk stalled a desktop in a cutover, or with a torn tail |
| [restarted-daemons-lose-site-lease](bugs/restarted-daemons-lose-site-lease.md) | A site that was cut off stopped if all its daemons restarted together |
| [restarts-erase-last-checkpoint](bugs/restarts-erase-last-checkpoint.md) | Restarting a standby's nodes in turn erased its last checkpoint |
| [restore-after-site-removal-revives-tokens](bugs/restore-after-site-removal-revives-tokens.md) | An only site revived tokens if its backup had a second site |
| [restore-forgets-newcomer](bugs/restore-forgets-newcomer.md) | A leaver's restored desktop went to the newcomer |
| [restore-forgets-standby-needs-no-lease](bugs/restore-forgets-standby-needs-no-lease.md) | A restored site forgot a standby, so its desktop needed no lease |
| [restore-in-cutover-strands-deleted-once](bugs/restore-in-cutover-strands-deleted-once.md) | A restore to the middle of a cutover stranded a desktop that had once been deleted |
| [restore-revives-deleted-standby](bugs/restore-revives-deleted-standby.md) | A restored site brought back a deleted desktop's standby |
| [restore-undoes-assign](bugs/restore-undoes-assign.md) | Restoring a site gave a desktop back to its former user |
| [restore-within-an-epoch](bugs/restore-within-an-epoch.md) | A site's restore that changed no epoch went unnoticed |
| [restored-copy-moves-on](bugs/restored-copy-moves-on.md) | A restored site's stale copy could move on |
| [restored-deletion-runs-out](bugs/restored-deletion-runs-out.md) | A deletion from a backup erased a desktop that had been brought back |
| [restored-first-site-skips-review](bugs/restored-first-site-skips-review.md) | A site restored from before the others had formed did not find them |
| [restored-folder-keeps-erased-disk](bugs/restored-folder-keeps-erased-disk.md) | A node on an old data folder kept an erased desktop's disk |
| [restored-folder-keeps-private-layer](bugs/restored-folder-keeps-private-layer.md) | A restored data folder brought back an erased desktop's private layer |
| [restored-leaver-passes-token-to-newcomer](bugs/restored-leaver-passes-token-to-newcomer.md) | A leaver's restored desktop passed their token to a newcomer's |
| [restored-non-voter-never-joins](bugs/restored-non-voter-never-joins.md) | A restored non-voter with the latest backup never joined |
| [restored-roster-trusts-expelled](bugs/restored-roster-trusts-expelled.md) | A restored site took an expelled node's word on the roster |
| [restored-site-disk-takes-writes](bugs/restored-site-disk-takes-writes.md) | A restored site took writes to a copy that it refused to boot |
| [restored-site-forgets-standbys](bugs/restored-site-forgets-standbys.md) | A ledger that had gone back forgot the standbys made since |
| [restored-site-obeys-revoked-admin](bugs/restored-site-obeys-revoked-admin.md) | A restored site that was cut off obeyed a revoked admin |
| [restored-site-renews-lost-lease](bugs/restored-site-renews-lost-lease.md) | A restored site granted a lease to a lost one |
| [restored-site-runs-stale-copy](bugs/restored-site-runs-stale-copy.md) | A restored site ran a desktop that had left |
| [restored-site-runs-stale-desktops](bugs/restored-site-runs-stale-desktops.md) | A site that was restored from a backup ran desktops that had left |
| [restored-source-blames-destination](bugs/restored-source-blames-destination.md) | An alarm blames the destination when the source was restored |
| [restored-twin-kills-live-desktop](bugs/restored-twin-kills-live-desktop.md) | A second restore replaces a running desktop with its backup |
| [resumed-desktop-forgets-assign](bugs/resumed-desktop-forgets-assign.md) | A resumed desktop went back to its former user |
| [resumed-desktop-has-unlisted-standby](bugs/resumed-desktop-has-unlisted-standby.md) | A resumed desktop had a standby that it did not list |
| [returned-site-boots-stale-vm](bugs/returned-site-boots-stale-vm.md) | The runbook for a lost site that returns ran a stale desktop |
| [returned-site-runbook-fails](bugs/returned-site-runbook-fails.md) | The runbook for a lost site that returns could not save a disk |
| [reused-name-hides-erasure](bugs/reused-name-hides-erasure.md) | A restored site kept an erased disk if its name had been used again |
| [reused-name-hides-snapshots](bugs/reused-name-hides-snapshots.md) | A new desktop hid the snapshots of a lost one of its name |
| [reused-names-wrong-answers](bugs/reused-names-wrong-answers.md) | Wrong answers about names that had been reused |
| [reused-socket-loses-lookup](bugs/reused-socket-loses-lookup.md) | A DNS query was lost if its socket was reused as its flow ended |
| [review-trusts-older-sites](bugs/review-trusts-older-sites.md) | Sites of the last release answered a review in part |
| [revocation-misses-cut-off-site](bugs/revocation-misses-cut-off-site.md) | A revoked token works on at a site that is cut off |
| [revocation-recorded-twice](bugs/revocation-recorded-twice.md) | `events` showed one `token revoke` twice at each site |
| [revocation-sent-to-dead-node](bugs/revocation-sent-to-dead-node.md) | A revocation was sent to a dead node five times running |
| [revocation-with-desktop-revision-does-nothing](bugs/revocation-with-desktop-revision-does-nothing.md) | A revocation with a desktop's revision succeeded and revoked nothing |
| [revoked-admin-acts-in-long-cut](bugs/revoked-admin-acts-in-long-cut.md) | In a long cut, a revoked admin removed a user and wrote to an open disk |
| [revoked-admin-signs-loss](bugs/revoked-admin-signs-loss.md) | A revoked admin's key could still sign the loss of a site |
| [revoked-console-paste-runs-on](bugs/revoked-console-paste-runs-on.md) | A revoked user's paste went on into the console |
| [revoked-port-input-runs-later](bugs/revoked-port-input-runs-later.md) | A revoked user's input to a port ran long after the revocation |
| [revoked-token-works-as-cut-ends](bugs/revoked-token-works-as-cut-ends.md) | A revoked token works again as a cut ends |
| [revoked-user-types-on](bugs/revoked-user-types-on.md) | A revoked user's keys went on reaching the guest |
| [rollback-hangs-outward-flows](bugs/rollback-hangs-outward-flows.md) | A daemon that went back to 044f7a6 left a guest's connections hanging |
| [rolling-restart-freezes-move](bugs/rolling-restart-freezes-move.md) | Restarting daemons in turn froze a moving desktop for 2 s |
| [rot-repaired-in-silence](bugs/rot-repaired-in-silence.md) | A layer that had rotted could be repaired with no word in the log |
| [rot-taken-for-torn](bugs/rot-taken-for-torn.md) | Synced records that rot after a power cut were dropped as torn |
| [rotten-block-holds-all-writes](bugs/rotten-block-holds-all-writes.md) | One rotten block held up the writes to all others |
| [rounds-never-refused](bugs/rounds-never-refused.md) | A desktop that wrote its disk faster than the link was never refused |
| [row-above-header-dropped](bugs/row-above-header-dropped.md) | A row above the header was dropped if one of its cells was wrong |
| [rush-blames-wrong-link](bugs/rush-blames-wrong-link.md) | The report blamed a wide link for a thin one |
| [same-user-means-leaver](bugs/same-user-means-leaver.md) | `--same-user` meant the user before the last |
| [scrub-said-nothing](bugs/scrub-said-nothing.md) | A layer that had rotted could be repaired with no word in the log |
| [seal-by-root-hash](bugs/seal-by-root-hash.md) | A replica could seal a disk that it was about to change |
| [second-copy-put-off](bugs/second-copy-put-off.md) | A little jitter left a standby's memory on one node for two minutes |
| [second-crash-shortens-reboot](bugs/second-crash-shortens-reboot.md) | A second crash before the boot hid the first part of a stop |
| [second-fault-in-cutover](bugs/second-fault-in-cutover.md) | One fault beside an ailing replica stretches a freeze |
| [second-restore-hides-desktop](bugs/second-restore-hides-desktop.md) | After a second restore, two sites each place a desktop at the other |
| [second-restore-replaces-checkpoint](bugs/second-restore-replaces-checkpoint.md) | A second restore from one backup replaced a later checkpoint |
| [second-restore-runs-twice](bugs/second-restore-runs-twice.md) | A second restore made a desktop run at two sites |
| [second-sync-abandons-pauses](bugs/second-sync-abandons-pauses.md) | On slow disks, most pauses were abandoned |
| [settings-misread](bugs/settings-misread.md) | A node's settings could mean something else than was written |
| [shared-disk-slows-under-boots](bugs/shared-disk-slows-under-boots.md) | A write can wait over 500 ms when a shared disk turns slow under a crowd of boots |
| [shared-eio-downs-site](bugs/shared-eio-downs-site.md) | I/O errors that passed set sound copies aside |
| [shared-full-reboots](bugs/shared-full-reboots.md) | Three disks that filled at once rebooted desktops |
| [shared-hang-reboots](bugs/shared-hang-reboots.md) | A hang of all disks rebooted the desktops whose disk returned last |
| [shared-layers-read-by-every-node](bugs/shared-layers-read-by-every-node.md) | Each node read a shared folder's layers from the disk, and desktops' writes waited |
| [shared-run-dir-kills-desktops](bugs/shared-run-dir-kills-desktops.md) | A second daemon killed the first one's desktops |
| [sheet-forms-misread](bugs/sheet-forms-misread.md) | A sheet lost a row, misread a size, and refused a title |
| [shelving-removes-mark](bugs/shelving-removes-mark.md) | Setting a checkpoint aside made a later restart of the daemon reboot the desktop |
| [shift-tab-dropped](bugs/shift-tab-dropped.md) | Shift+Tab never reached the guest |
| [shorter-lease-fences-too-soon](bugs/shorter-lease-fences-too-soon.md) | A site with a shorter lease fenced others too soon |
| [shrunk-standby-downs-site](bugs/shrunk-standby-downs-site.md) | A standby of a larger disk put its whole site out of use |
| [sick-leader-keeps-its-vote](bugs/sick-leader-keeps-its-vote.md) | A leader whose disk had failed kept its vote |
| [sign-in-needs-old-proxy](bugs/sign-in-needs-old-proxy.md) | A sign-in could not be renewed once the laptop had left its proxy |
| [signer-readdress-never-spreads](bugs/signer-readdress-never-spreads.md) | A signer's own new address reached nobody |
| [silence-told-late](bugs/silence-told-late.md) | `connect` said nothing for half a minute when the network was down |
| [silent-move-never-fails](bugs/silent-move-never-fails.md) | A move whose destination had no quorum never failed |
| [silent-site-blocks-orders](bugs/silent-site-blocks-orders.md) | One silent site blocked orders that did not concern it |
| [silent-site-holds-moves](bugs/silent-site-holds-moves.md) | One silent site held a restarted site's moves |
| [site-and-registrar-restored](bugs/site-and-registrar-restored.md) | Two restored sites took each other's word on tokens |
| [site-clocks-erase-deleted](bugs/site-clocks-erase-deleted.md) | One wrong time server erased deleted desktops |
| [site-drain-ends-with-no-layer](bugs/site-drain-ends-with-no-layer.md) | A site was called empty while it had the only copies of a disk |
| [site-loss-outruns-plan](bugs/site-loss-outruns-plan.md) | `declare-lost --yes` gave up a desktop that its plan had not listed |
| [site-policy-spares-held-flows](bugs/site-policy-spares-held-flows.md) | A site's policy spared the flows that its guests had opened elsewhere |
| [site-recover-doubles-names](bugs/site-recover-doubles-names.md) | Two desktops ran under one name |
| [site-recover-hides-risk](bugs/site-recover-hides-risk.md) | The plan of `site recover` called desktops safe that lost writes |
| [site-recover-runs-desktop-twice](bugs/site-recover-runs-desktop-twice.md) | After `site recover` at a site that was cut off, a desktop ran twice for good |
| [site-recover-silent-loss](bugs/site-recover-silent-loss.md) | `site recover` booted from a spoiled disk without saying so |
| [site-recover-strands-names](bugs/site-recover-strands-names.md) | Forgotten desktops could be neither recovered, deleted nor created |
| [site-removal-drops-last-copies](bugs/site-removal-drops-last-copies.md) | The steps for removing a site dropped last copies |
| [site-removal-shuts-users-out](bugs/site-removal-shuts-users-out.md) | Removing two sites of four shut every user out |
| [site-restore-goes-back](bugs/site-restore-goes-back.md) | A restored disk booted though another site had a later checkpoint |
| [skew-lists-private-layers](bugs/skew-lists-private-layers.md) | `image skew` said that every other site lacked an imported desktop's layer |
| [sleep-unknown-to-senders](bugs/sleep-unknown-to-senders.md) | Senders forgot their standbys at each sleep, and the policy never heard of one |
| [lived-day-state-differs](bugs/lived-day-state-differs.md) | Open: one cutover of the lived day had two different hashes, probably by a false alarm of the checker |
| [offsite-list-shows-lost-copies](bugs/offsite-list-shows-lost-copies.md) | After a site's restore, others counted off-site copies that were gone |
| [old-request-reuses-erased-id](bugs/old-request-reuses-erased-id.md) | An old call made a second desktop with an erased one's ID |
| [one-restore-erases-desktops](bugs/one-restore-erases-desktops.md) | One site's restore erased desktops that nobody had deleted |
| [recovery-after-restore-revives-token](bugs/recovery-after-restore-revives-token.md) | A recovery after a restore of every site revived a revoked token |
| [restore-erases-moved-desktop](bugs/restore-erases-moved-desktop.md) | A restore of two sites erased a desktop that nobody had deleted |
| [restored-sleeper-wakes-twice](bugs/restored-sleeper-wakes-twice.md) | Saved memory ran a second time after an announced restore |
| [revoked-admin-slips-in-after-restore](bugs/revoked-admin-slips-in-after-restore.md) | A restored site obeyed a revoked admin once its review had ended |
| [sleeping-guest-unreachable](bugs/sleeping-guest-unreachable.md) | Connections to a suspended guest hung, with no word |
| [save-read-misaligned](bugs/save-read-misaligned.md) | Direct reads of sound saves failed, for a buffer that a move had returned |
| [slow-disk-called-damaged](bugs/slow-disk-called-damaged.md) | A slow disk was said to have lost acknowledged writes |
| [slow-exit-looks-like-crash](bugs/slow-exit-looks-like-crash.md) | A power-off during a move could be taken for a crash |
| [slow-gateways-test-race](bugs/slow-gateways-test-race.md) | `TestAClientStaysWhenEveryGatewayIsSlow` failed now and then |
| [slow-guest-loses-keys](bugs/slow-guest-loses-keys.md) | A guest that was slow for a fifth of a second lost what was typed |
| [slow-link-never-exports](bugs/slow-link-never-exports.md) | An export over a slow link never finished |
| [slow-port-drain-starves](bugs/slow-port-drain-starves.md) | One desktop that could not converge held up the drain of a slow port |
| [slow-port-never-drained](bugs/slow-port-never-drained.md) | Desktops were never moved off a slow port |
| [slow-port-test-race](bugs/slow-port-test-race.md) | A test of a slow port needed a passing moment |
| [slow-reader-taken-for-outage](bugs/slow-reader-taken-for-outage.md) | A node that was slow to read lost the messages that waited for it |
| [slow-receiver-does-not-answer](bugs/slow-receiver-does-not-answer.md) | On crowded cores, a virtual machine's move said that a node which was up "does not answer" |
| [slow-removal-hands-over-memory](bugs/slow-removal-hands-over-memory.md) | A slow `user remove` let a newcomer have the leaver's memory |
| [slow-site-taken-for-empty](bugs/slow-site-taken-for-empty.md) | A slow site was taken for an empty one |
| [slow-supervisor-orphaned](bugs/slow-supervisor-orphaned.md) | A slow guest was rebooted, ran twice, and outlived its erasure |
| [slow-syncs-delay-move-beside-repair](bugs/slow-syncs-delay-move-beside-repair.md) | A move took four attempts while a node was repaired and the others' disks were often slow |
| [slow-warm-up-long-freeze](bugs/slow-warm-up-long-freeze.md) | An emulated guest that is slow to get going has a freeze of over 500 ms |
| [sound-disk-doubted](bugs/sound-disk-doubted.md) | A disk of random bytes was taken for another type of file |
| [source-crash-leaves-no-checkpoint](bugs/source-crash-leaves-no-checkpoint.md) | A source whose host had a power cut in the cutover kept no checkpoint |
| [source-in-doubt-shows-held](bugs/source-in-doubt-shows-held.md) | A source in doubt showed its desktop as held |
| [spared-replica-counted-current](bugs/spared-replica-counted-current.md) | A replica that fell behind at its floor was counted as current |
| [spent-reserve-reboots](bugs/spent-reserve-reboots.md) | A ledger that had spent its reserve rebooted its node's desktops |
| [spill-exceeds-limit](bugs/spill-exceeds-limit.md) | Spills took twenty times what was counted |
| [split-delete-keeps-leavers-token](bugs/split-delete-keeps-leavers-token.md) | A deletion behind a cut leaves a newcomer the leaver's tokens |
| [stale-caps-lock-capitalises-accents](bugs/stale-caps-lock-capitalises-accents.md) | A stale Caps Lock made capitals of accented letters |
| [stale-node-takes-site](bugs/stale-node-takes-site.md) | A recovery on a long-absent node replaced a healthy site's ledger |
| [stale-qemu-computes](bugs/stale-qemu-computes.md) | A stale QEMU computed past its lease |
| [stale-qemu-test-hangs](bugs/stale-qemu-test-hangs.md) | A test of a stale QEMU waited for a zombie to stop |
| [stalled-host-overstates-freeze](bugs/stalled-host-overstates-freeze.md) | A move's reported freeze can be too long by a stall of its new host |
| [stalled-save-blocks-moves](bugs/stalled-save-blocks-moves.md) | One ill-timed pause left a guest that could never move |
| [standby-lacks-private-layer](bugs/standby-lacks-private-layer.md) | A standby had three checkpoints and one copy of its layer |
| [standin-writes-over-unknown-disk](bugs/standin-writes-over-unknown-disk.md) | A stand-in that nobody asked for wrote over a disk of raw data |
| [start-refused-in-empty-site](bugs/start-refused-in-empty-site.md) | A start was refused as "full" while a node of the site was empty |
| [starved-node-blamed-on-disk](bugs/starved-node-blamed-on-disk.md) | A node that lacked CPU was drained for a slow disk |
| [status-sticks-to-cut-off-node](bugs/status-sticks-to-cut-off-node.md) | `status`, `events` and `move list` stayed with a node that had no quorum |
| [stilled-desktop-shown-running](bugs/stilled-desktop-shown-running.md) | A desktop that waited for a review was listed as running |
| [stolen-node-writes-own-ledger](bugs/stolen-node-writes-own-ledger.md) | A stolen node can reach its own site's desktops |
| [stop-cuts-power-in-upgrade](bugs/stop-cuts-power-in-upgrade.md) | desktop stop cut the power at a host of 5ede9da |
| [stop-forgotten-by-restart](bugs/stop-forgotten-by-restart.md) | A stop was never listed if its daemon ended in the next second |
| [stopped-connect-drops-input](bugs/stopped-connect-drops-input.md) | Stopping connect dropped a closed client's input, in silence |
| [stopped-desktop-strands-without-layer](bugs/stopped-desktop-strands-without-layer.md) | A stopped desktop stayed on a node that could not store its layer |
| [stopped-uefi-strands-at-old-site](bugs/stopped-uefi-strands-at-old-site.md) | A stopped UEFI desktop was moved to a site that could not boot it |
| [straggler-holds-reboots](bugs/straggler-holds-reboots.md) | One hung guest held up other desktops' reboots, and was then killed |
| [strangers-pin-memory](bugs/strangers-pin-memory.md) | A stranger could make a daemon hold any amount of memory |
| [stray-older-than-lineage](bugs/stray-older-than-lineage.md) | A backup that a restore had undone cost writes, if the lineage did not reach back to it |
| [stray-shim-forces-secure-boot](bugs/stray-shim-forces-secure-boot.md) | An unused signed file gave a disk Secure Boot, and it never booted |
| [stuck-moves-hold-drain](bugs/stuck-moves-hold-drain.md) | Four moves that could not send held up a host's whole drain |
| [stuck-read-blocks-rescue](bugs/stuck-read-blocks-rescue.md) | A read that was stuck on the host's disk held its desktop until a reboot |
| [superseded-move-sent-nothing](bugs/superseded-move-sent-nothing.md) | A superseded move was said to have sent nothing |
| [suspended-pair-vouches](bugs/suspended-pair-vouches.md) | Nodes that were suspended together vouched for each other |
| [swapped-disk-boots-unnoticed](bugs/swapped-disk-boots-unnoticed.md) | A disk that had been swapped for an empty one did not count as restored |
| [sweep-ends-replacement-token](bugs/sweep-ends-replacement-token.md) | A sweep revoked the replacement token of a desktop that had changed site |
| [sweep-forgets-token-age](bugs/sweep-forgets-token-age.md) | A sweep revokes a replacement token whose age nobody can tell it |
| [switched-off-sites-lease-still-runs](bugs/switched-off-sites-lease-still-runs.md) | A desktop ran on under the lease of a site that had been switched off |
| [take-theirs-cannot-be-undone](bugs/take-theirs-cannot-be-undone.md) | One click destroyed the last copy of the notes |
| [talking-server-loses-finished-upload](bugs/talking-server-loses-finished-upload.md) | A finished upload was lost if its server talked after the guest had gone |
| [tcp-dns-cuts-long-answers](bugs/tcp-dns-cuts-long-answers.md) | A guest got only the first message of a zone transfer |
| [tcp-dns-no-failover](bugs/tcp-dns-no-failover.md) | A guest's DNS over TCP stayed with a name server that failed |
| [tcp-firewall-stops-moves](bugs/tcp-firewall-stops-moves.md) | A firewall that dropped only TCP between one node and another site stopped its moves |
| [tcp-only-cut-stalls](bugs/tcp-only-cut-stalls.md) | A cut of TCP alone stalled writes for 6 to 8 s |
| [three-power-cuts-lock-tpm](bugs/three-power-cuts-lock-tpm.md) | Three power cuts locked a desktop's TPM out |
| [throttled-source-long-freeze](bugs/throttled-source-long-freeze.md) | A source that kept standing still froze desktops for over 500 ms, and reported less |
| [tie-outlives-switched-off-site](bugs/tie-outlives-switched-off-site.md) | A desktop ran twice after a tie between the halves of a cut |
| [token-escapes-waiting-sweep](bugs/token-escapes-waiting-sweep.md) | A token escaped a sweep that was asking for its age |
| [token-issued-in-review-needs-no-lease](bugs/token-issued-in-review-needs-no-lease.md) | A token from during a review needed no lease between sites |
| [token-misses-desktop](bugs/token-misses-desktop.md) | A token missed a desktop whose site was silent at its issue |
| [token-misses-replacement-desktop](bugs/token-misses-replacement-desktop.md) | A token does not open a later desktop if its user had none for a moment |
| [token-races-assign](bugs/token-races-assign.md) | A token missed a desktop that was assigned as it was issued |
| [tpm-answer-lost-after-stop](bugs/tpm-answer-lost-after-stop.md) | A move's stop let out a TPM's answer that was not stored |
| [tracker-test-expects-no-surplus](bugs/tracker-test-expects-no-surplus.md) | `TestTrackersAgree` failed now and then |
| [true-word-wakes-fenced-site](bugs/true-word-wakes-fenced-site.md) | A true word about other sites woke a site that had been fenced |
| [truncated-raw-imported](bugs/truncated-raw-imported.md) | A truncated raw disk was imported as if it were whole |
| [ttl-255-swallows-input](bugs/ttl-255-swallows-input.md) | A loopback port swallowed the input of a client whose TTL was 255 |
| [turns-fill-desktops-connections](bugs/turns-fill-desktops-connections.md) | Connections that waited for their turn filled the desktop |
| [twin-outlives-upgrade](bugs/twin-outlives-upgrade.md) | A twin from an earlier release outlives the upgrade |
| [twin-purge-ends-live-desktop](bugs/twin-purge-ends-live-desktop.md) | Deleting a stale twin destroyed the real desktop in its next move |
| [two-bad-disks-boot-anyway](bugs/two-bad-disks-boot-anyway.md) | A desktop booted by itself from two restored disks |
| [two-hung-disks-shown-running](bugs/two-hung-disks-shown-running.md) | With two hung disks, a stuck desktop was shown as running |
| [two-old-disks-boot-unnoticed](bugs/two-old-disks-boot-unnoticed.md) | A disk that lacked writes could boot unnoticed |
| [two-old-ledgers-no-review](bugs/two-old-ledgers-no-review.md) | Two restored voters began no review while the third stayed on |
| [two-processors-run-stale-code](bugs/two-processors-run-stale-code.md) | An emulated guest with two processors locked up |
| [two-replica-freeze](bugs/two-replica-freeze.md) | One fault in a cutover onto two replicas froze a desktop without limit |
| [two-site-restore-drops-moved-desktop](bugs/two-site-restore-drops-moved-desktop.md) | A restore of two sites sets aside the only disk of a desktop that had moved between them |
| [typed-connection-reset-late](bugs/typed-connection-reset-late.md) | A connection with input waiting was reset late after the guest's restart |
| [udp-blocked-node-shuts-site](bugs/udp-blocked-node-shuts-site.md) | One node that gets TCP and no UDP keeps moves out of its site |
| [unbootable-disk-shown-running](bugs/unbootable-disk-shown-running.md) | A disk that starts no system was listed as running |
| [uefi-disk-shown-running](bugs/uefi-disk-shown-running.md) | A disk that only UEFI boots hung, and was listed as running |
| [unlimited-restarts](bugs/unlimited-restarts.md) | A user's restarts had no limit |
| [unread-ledger-refuses-sleeper](bugs/unread-ledger-refuses-sleeper.md) | A node that had just started refused a sleeper, for want of an upgrade |
| [unsent-snapshots-displace-history](bugs/unsent-snapshots-displace-history.md) | Snapshots that never left their site displaced those at the other |
| [unset-exceeds-snapshot-limit](bugs/unset-exceeds-snapshot-limit.md) | Withdrawing a setting let a desktop keep too many snapshots |
| [unused-fork-restarts-daemon](bugs/unused-fork-restarts-daemon.md) | Two orders to recover one site ended a daemon |
| [unit-makes-keys-look-restored](bugs/unit-makes-keys-look-restored.md) | The package's unit made every node's keys look restored |
| [unix-socket-never-reset](bugs/unix-socket-never-reset.md) | A failed connection on a unix socket ended cleanly |
| [unix-upload-hangs](bugs/unix-upload-hangs.md) | An upload through a unix socket hung if its client had a small send buffer |
| [unknown-site-outlives-those-that-are-off](bugs/unknown-site-outlives-those-that-are-off.md) | A lost site goes on though a site that it does not know is on |
| [unmarked-snapshots-boot](bugs/unmarked-snapshots-boot.md) | Two snapshots without their marks booted unnoticed |
| [unread-answer-drops-input](bugs/unread-answer-drops-input.md) | A stopped connect dropped the input of a client that had left an answer unread |
| [unread-greeting-cuts-upload](bugs/unread-greeting-cuts-upload.md) | An upload to a port was cut if its client had left the server's greeting unread |
| [unread-input-dropped](bugs/unread-input-dropped.md) | Input that a guest had not read in five minutes was dropped |
| [unreadable-sector](bugs/unreadable-sector.md) | A bad sector was an I/O error for the desktop |
| [unused-twin-displaces-newer-disk](bugs/unused-twin-displaces-newer-disk.md) | An unused or deleted copy displaces a newer disk |
| [upgrade-erases-real-desktop](bugs/upgrade-erases-real-desktop.md) | An upgrade erased the real desktop if its twin had been erased |
| [upgrade-forgets-undeletion](bugs/upgrade-forgets-undeletion.md) | A desktop that was brought back before the upgrade was erased by a later restore |
| [upgrade-gaps](bugs/upgrade-gaps.md) | A guest that booted during an upgrade could not move to older nodes |
| [upgrade-releases-unfenced-recovery](bugs/upgrade-releases-unfenced-recovery.md) | The upgrade of a second site released a recovery that waited for `--switched-off` |
| [upgrade-surrenders-real-desktop](bugs/upgrade-surrenders-real-desktop.md) | An upgrade gave up the real desktop for a restored twin |
| [upgrade-visit-zeroes-generation](bugs/upgrade-visit-zeroes-generation.md) | A move during an upgrade let a leaver's token open a newcomer's next desktop |
| [user-remove-fails-in-upgrade](bugs/user-remove-fails-in-upgrade.md) | `user remove` failed during an upgrade |
| [user-revocation-by-clock](bugs/user-revocation-by-clock.md) | Revoking all of a user's tokens compared two clocks |
| [v2-recover-strands-desktops](bugs/v2-recover-strands-desktops.md) | Desktops that a ledger of protocol version 2 had forgotten could never be recovered |
| [v3-create-ruins-disk](bugs/v3-create-ruins-disk.md) | In an upgrade, an older node let a stand-in write over a disk |
| [v3-delete-erases-later-checkpoint](bugs/v3-delete-erases-later-checkpoint.md) | A deletion erased a later checkpoint at a site in protocol version 3 |
| [v3-site-keeps-wrong-memory](bugs/v3-site-keeps-wrong-memory.md) | A site in protocol version 3 let wrong memory run on |
| [v3-wrong-word-loses-checkpoint](bugs/v3-wrong-word-loses-checkpoint.md) | A wrong `--not-restored` in protocol version 3 lets a later checkpoint be replaced |
| [viewer-layout-scrambled](bugs/viewer-layout-scrambled.md) | Keyboards that are not American typed the wrong characters |
| [viewers-keys-go-wrong](bugs/viewers-keys-go-wrong.md) | A viewer's Shift was lost, and its keys were mixed with the next viewer's |
| [vm-freeze-too-short](bugs/vm-freeze-too-short.md) | A virtual machine's reported freeze was too short |
| [vm-save-stops-uncounted](bugs/vm-save-stops-uncounted.md) | Stops to save a guest's devices were not in the reported freeze |
| [vm-unmovable-after-run-dir](bugs/vm-unmovable-after-run-dir.md) | A virtual machine could not move once `run_dir` had been emptied |
| [vmclock-save-reboots](bugs/vmclock-save-reboots.md) | A virtual node that is only saved and resumed reboots its desktops |
| [waiting-move-blocks-rescue](bugs/waiting-move-blocks-rescue.md) | A move that waited kept its desktop on a failing host |
| [waiting-move-said-not-to-converge](bugs/waiting-move-said-not-to-converge.md) | A move that only waited for its destination was refused as not converging |
| [waived-site-confirms-lost-assign](bugs/waived-site-confirms-lost-assign.md) | A site whose lease is waived confirms a change of user that its loss undoes |
| [waiver-never-ends](bugs/waiver-never-ends.md) | A waiver of the lease between sites never ended at the site with the longer lease |
| [wake-asks-once](bugs/wake-asks-once.md) | A connection that came during a shutdown never started the guest |
| [wan-cut-breaks-guest-clock](bugs/wan-cut-breaks-guest-clock.md) | A long pause left a guest's clock behind, and its timers crawling |
| [wipe-without-quorum-understates-reboot](bugs/wipe-without-quorum-understates-reboot.md) | A host that lost its disk while its site had no quorum had its desktop's stop listed too short |
| [wiped-source-keeps-checkpoint](bugs/wiped-source-keeps-checkpoint.md) | A source whose replica was wiped offered an empty disk as a checkpoint |
| [witnesses-change-while-off](bugs/witnesses-change-while-off.md) | A site whose witnesses changed while it was off waited for every site |
| [witnesses-let-deletion-run-out](bugs/witnesses-let-deletion-run-out.md) | Witnesses let a deletion from a backup run out |
| [woken-host-spoils-standby](bugs/woken-host-spoils-standby.md) | A host that woke late replaced a good standby with its stale memory |
| [write-storm-starves-desktops](bugs/write-storm-starves-desktops.md) | Writers that fill the LAN starve some desktops for as long as they write |
| [wrong-clock-stops-signer-calls](bugs/wrong-clock-stops-signer-calls.md) | A wrong clock stopped the calls that need the cluster's key |
| [wrong-guess-fills-uplink](bugs/wrong-guess-fills-uplink.md) | A wrong guess fills an office's uplink |
| [wrong-memory-for-good](bugs/wrong-memory-for-good.md) | A source's silence passed for a match |
| [wrong-memory-runs-on](bugs/wrong-memory-runs-on.md) | After a missed dirty page the desktop ran on, and a restart could lose the alarm |
| [wrong-memory-until-audit](bugs/wrong-memory-until-audit.md) | Ownership passed with memory that the tracker had missed |
| [wrong-mtu-reboots](bugs/wrong-mtu-reboots.md) | A port that dropped only large packets rebooted its desktops |
| [sign-out-misses-a-tab](bugs/sign-out-misses-a-tab.md) | A tab that was elsewhere stayed signed in |
| [site-recover-wakes-void-save](bugs/site-recover-wakes-void-save.md) | `site recover` woke saved memory that had been used |
| [wrong-reasons](bugs/wrong-reasons.md) | Two reasons named the wrong cause |
| [yes-outruns-plan](bugs/yes-outruns-plan.md) | `--yes` could give up more than the plan that was read |
| [yes-unbound-to-plan](bugs/yes-unbound-to-plan.md) | A plan that was read on another machine did not bind `--yes` |
