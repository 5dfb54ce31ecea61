# One queue for the tests that judge time

## The problem

`.ci/run` had grown from [12 minutes](quick-ci.md) to 33, and refused five of nine submissions. Of 19 failures that the journal traces to it, four were starved cores, and each of those tests had been given a stage of its own: [the audit](bugs/ci-lanes-starve-audit.md), [the cutovers](bugs/cutover-tests-starved.md) and [the distant guests](bugs/far-guests-starved.md).
Stages cure neither of two causes. The host once withheld 40% of the cores' time. And compilers still ran beside timed tests: old releases were built six times, and the package and the laptops' builds in the next lane.

## What the tests use

Each of 324 tests of real clusters ran in a process of its own, seven at once on six cores. The cutovers and upgrades were left out. All passed.

| | Seconds | Cores |
|---|---|---|
| All 324 | 6,461 | 0.67 each |
| The two distant guests | 183 and 95 | 1.25 each |
| The crowd of 60 desktops | 29 | 1.4 |
| `guest/qemu`, `lab/network`, `image/qcow2` | 169, 71, 48 | 1.0, 0.8, 0.3 |
| The other eleven packages with external tests | 66 | 0.7 |

Only six clusters live for over 90 s, so a short list gives nearly all the gain of running the longest first.
Eleven tests were not parallel themselves, though their subtests were. Go ran those one after another, before any other test, with a few clusters each: over 430 s of clusters. Nine lines of `t.Parallel` end that.

## The choices

| Question | Chosen | Turned down |
|---|---|---|
| Who holds the queue? | `tools/ci`, and `takeTurn` asks it over a socket. So the audit, the packages and the clusters share one | A queue in the tests' process, which the audit and the packages cannot join. Lock files, which give no order |
| A process for each test? | One for all the clusters, as in every run that has passed | It would contain a panic, but one test has 60 clusters and needs the socket all the same |
| Where are a test's cores stated? | In one table, `tools/ci/needs.go`. A test fails if it names a test that is gone | An argument of `takeTurn`, which most tests reach through two or three helpers |
| Is each test pinned to its cores? | No. Its cores are only counted | Daemons size their pools by the cores that they see, and a cluster's start takes several for a moment |
| Does apt run beside the compiler? | No | It gains 24 s, and apt replaces libc's headers under cgo |

**The rule for admission.** The review proposed to admit a test while half of the cores that the host delivers are idle. With N cores, of which B are busy and S stolen, the host delivers N·B/(B+S). Asking that B be under half of that is the same as B+S < N/2, so the steal has dropped out. A host that gave 12 cores of 32 would be asked for 16, and steal a quarter for ever.
So there is a second rule, that under a fifth of the time asked for was stolen. It needs a floor, because a wakeup counts as stolen: with four cores busy, single seconds showed 4% to 15%. With 10 to 26 busy, half-minutes showed 0.3% to 6%.
An idle core shows no steal, so a host that slows every core alike is only found by running something on it. The queue then keeps a few tests running where it would have had twenty. A busy loop as a probe would find it sooner, and would itself be load beside timed tests.

**`go tool test2json BINARY`** ignores SIGINT and SIGQUIT, and the tests' children would inherit that. So the binary's output is piped into it.

**Checking one change.** `.ci/changed` follows imports. That selects nothing among the real clusters, since each runs the whole product. A map from coverage would be stale after every change, and nearly all tests cover the ledger and the cutover. So it runs the clusters of changed test files, and names what it leaves out.

## The first whole run

It began with an empty build cache, on 32 cores that other builds and tests kept partly busy. So its patience was set to two minutes, and it ran out. Everything passed, in 29 min 42 s.

| Stage | Seconds | Core-seconds | What was then changed |
|---|---|---|---|
| Compile and link | 124 | 1,600 | |
| Checks | 252 | 2,600 | The simulation's scripts ran one after another for 250 s, and so did the models' groups. They now run in four and five parts |
| Timed | 818 | 8,000 | Fifteen tests of a minute were not listed, and some began last. The audit had 20 cores and a cutover's cluster 3, and they now have 16 and 2.5 |
| Race | 319 | 4,300 | |
| Units | 254 | 1,700 | With the race detector, two packages took 150 and 120 s, and the next 80. Those two now start with the stage |

The timed stage is bound by the cores that it promises, and uses a third of them. That slack is on purpose. It passed here with 24 cores busy on average, which says that load alone is not what fails these tests. The host stole little that day, and no timer was over 72 ms late.

Repeating found more than the whole run did: [two](bugs/stale-qemu-test-hangs.md) [tests](bugs/slow-port-test-race.md) that fail by chance. Twelve packages' external tests passed twenty times each, six at once on six cores.

## The eight tests that the review expected to fail

| Test | What was found |
|---|---|
| The audit | It now has process IDs of its own, and 16 cores. Its seed deals `starve` fourth, and it fails if a change to the deck loses that fault |
| A fault at every step of a cutover | 2.5 cores a cluster, where it uses two thirds of one |
| The crowd | Eight cores, where it had 1.5 |
| The slowest syncs, and the rolling restart | Four cores each, where they had 1.5 |
| Waiting standbys | Explained below |
| Cancel in every state | It needs one cancel to win, of the ten or so that come before the release. No fault was found |
| A stale QEMU that wakes | [It hung in one run of twenty](bugs/stale-qemu-test-hangs.md) |

`TestWaitingStandbysCostTheirLinkLittle` had twice counted 4,000 bytes a second, and not 70. A move holds the link there, so that eight standbys wait. The scheduler forgets a flow that has been silent for 300 ms, and gives its link to the next. That is right, and the test then counts the standbys' own bytes.
Stopping the moving desktop's node for 0.4, 0.7 and 2 s let 111, 106 and 332 kB cross, where the test allows 14 kB and the failures had 544. So it fails on a stall of 300 ms, as every test of a freeze would. My first guess, that the move had become late and so gave way, was wrong: it has 15 minutes.

## The next whole runs

| Commit | The machine | Took | What failed | Cause |
|---|---|---|---|---|
| a054ffab | A load of 250 to 460 from other work, and a minute's patience | 27 min 55 s | `TestSeeds`, seed 607 | The product. A source that led its ledger and lost the WAN kept its desktop paused. Its replicas now ask for the verdict too |
| | | | The audit | The product. [Two stops of the source](bugs/stalled-host-overstates-freeze.md#two-stops-of-the-source) overstated a freeze |
| fd7d8c32 | Other work for the first five minutes and the last four, and a warm build cache | 24 min 40 s | A test of a plan's words, twice | The words had been changed by someone who ran only the tests that need no root |
| | | | A guest that ejects its disk | Probably the product: [an ejection that is told late](bugs/ejected-disk-misses-restart.md#an-ejection-that-is-told-late) |
| e97c3557 | Quiet, but for two cores. A warm build cache. The host withheld cores for 98 s | 23 min 13 s | `TestTheConsoleSaysWhyADesktopDoesNotRun` | By reading, the test. The console now counts a silent site's desktops by the last figure that it heard, and the test's wait for a total of two could be met by an old figure. It now waits for three first, and passed 20 of 20. A second reader found it as strict, and saw a much narrower race that waiting for the site's own count would close |

None of these was a starved test, even at a load of 400. In the last run the timed stage took 729 s with 11 cores busy, and tests waited 6 min 43 s for idle cores, so the goal of 22 minutes has to be won there.

Any new message shifts every seed of the simulation, and so tries 2,000 new worlds. The fix for the freeze did that, and two tests' own faults showed. Seed 973 began a round of "one impairment" while two nodes were still on probation. `TestTrap14PollMeetsRelease` needed a verdict that comes one time in ten to come within 24 plays. [Both changes were read again](tests-read-again.md).
So run the long simulation on the very commit that is to land: a pass before a rebase says little.

## An idle host looks sound

A run of a6f23d43 was refused. The host began to withhold its cores as the timed stage began, and went on for eleven minutes. During the audit it delivered 6.6 cores and stole 17.2. The audit and one other test failed.

The queue could do nothing for the audit, which was running. But it had also kept admitting tests. Once few were left the machine was idle, nothing was stolen for five seconds, and the next tests went in. So the tests were the probe, which the paragraph on admission had accepted.

| Option | Why, or why not |
|---|---|
| Excuse a wait that overlaps theft, or run such a test again | It would loosen the tests. A bug that needs a slow core would be excused too |
| Remember a theft for longer | Any fixed time ends, and an idle machine has shown nothing by then |
| Run fewer tests at once, always | The stage would take over half an hour, and so meet more such spells |
| A probe beside the tests | It would take from them the little that the host gives |
| **A host that has stolen must deliver work before it is trusted** | Chosen. The work is that of tests that still run, or else the queue's own |

The trial lasts for twice as long as the theft did, up to a minute, at 40% of the cores. So a theft of one second costs about ten more. It is tested on a simulated host only, since a real one cannot be made to steal.

| Commit | The machine | Took | Waits for idle cores, and for the host |
|---|---|---|---|
| f8606f2d | Shared with an audit and the outside check, and four minutes' patience | 32 min 57 s | 3 min 15 s, and 45 s |
| 6242dbd0 | Quiet, but for one core. For twelve minutes the host stole about a fifth of what was asked | 38 min 31 s | 6 min 48 s, and 10 min 4 s |

Both passed whole. The second misses the goal of 30 minutes by about what it waited for the host. Whether its tests would have passed without that wait is not known.
Beside the first, CI's audit passed seven times in a row with [the woken host's fix](bugs/woken-host-spoils-standby.md).

## The queue's rules as they stand

These passages were taken from the manual for release 6.

The queue takes the longest tests first, and at most five a second. It admits one when all of these hold, for the cores that the run may use:

- The cores that it needs are not promised to other tests. A cluster gets 1.5, or 2.2 with the race detector. `tools/ci/needs.go` lists the tests that need more, and the longest.
- Half of the cores were idle in the last second.
- In the last five seconds, the virtual machine's host withheld at most a fifth of the time that was asked of it, or at most a 32nd of the cores. If it has withheld more, it has since passed its trial.

So a starved host makes CI slower. Once waits for the last two have come to 30 minutes, or `--patience`, tests run without them, and the output says `THE HOST WAS STARVED`.
Nothing protects a test that is already running. Starved nodes are tested on purpose, by the audit's fault `starve` and in the simulation.

## CI's stages as they stand

These passages were taken from the manual for release 6.

| Stage | What it runs |
|---|---|
| `compile`, `link` | Always. Every test binary, the linter, each archived release and the small guests, so that no compiler runs beside a test that judges time |
| `checks` | All at once: the linters, the long simulations with 2,000 seeds, the models, the package and the laptops' builds |
| `timed` | From the queue: real clusters held to their deadlines, the audit, and the other packages' external tests |
| `race` | From the queue: real clusters with the race detector, and some on the real disk |
| `units` | In turn, on all cores: `go test ./...`, the other tests with the race detector, and the tests of storage on the real disk |

The output ends with each failure's reason, and how busy the cores were and how much the host stole while that test ran. For the audit it has each broken rule with the faults, stops and commands around it, and the folder that keeps the record and the nodes' logs.
