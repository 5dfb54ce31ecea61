# The check of the memory, the pages and the clock, tried by a second person

All of this ran on real daemons in private namespaces, on three cores of a machine with a load of 250 to 460. So no time here is a measurement.

## What broke

| What | Cause | Fix and test |
|---|---|---|
| A guest stood still for 15 s under a paused daemon, and was killed before that woke. `desktop show` had only a reboot of 190 ms | Only a renewal recorded a lapse, and only for a process that was still there | The reboot counts from the lease's end, as "at least". `TestAStopIsListedThoughItsProcessEndsWhileItsDaemonIsPaused` |
| `move` printed over a hundred lines of "held up" in its minute of waiting for cores | The reason's figures changed with each round, and a watcher prints each new reason | A wait keeps its first reason. The refusal has the last figures. `TestAWaitForCoresKeepsOneReasonUntilItEnds` |
| `desktop set --memory` gave no warning of a size that cannot move | Only `create` asked | Both do. `TestADesktopThatIsGrownBeyondItsHostsCoresIsWarnedOf` |

## What held

**RELEASE, by reading.** Only `Source.choose` releases, and only after `Vouch`, whose one caller is `migration.vouch`. That skips the check for a stopped desktop, and when `Waives`, which needs a rescue or `move_unverified`.
A late `Vouch` does nothing, since each attempt has its own `Source`. A rescue also covers a disk that is full or hangs. A source that still runs 7abad894 checks as that release did.

| Tried | Result |
|---|---|
| A stand-in of 3 GiB on a daemon with one core | `doctor`, `create` and the dry run said so. The move waited, and was refused after a minute, with the cause |
| The same with `move_unverified` | It arrived at the first attempt |
| 2 GiB, and its host's disk fills | It was rescued unverified, with no reboot |
| A QEMU guest and a stand-in of over 256 MiB, from a cluster of 7abad894 with one site upgraded | 14 moves to and from the old site, with matching checksums. The memory was sealed after each arrival at the new site and each boot there, through a stopped and a killed daemon, a resize and a guest's reboot |
| `demo` on two cores | It passed |
| The notes page in Chromium: N1, N2, N4, N5, and N3 after a choice | No text was torn or lost. Two tabs that pasted 40,000 characters at once, before a move, ended with one saved and one asked |
| The console against three sites: C1 to C6, and C8's Cancel dialog and event | All as expected |
| A guest's clock after 50 s of paused daemons (TSC and HPET), 50 s of stopped ones and a move, and a site's lapsed lease | Within 0.1 s, at most 5 s after the pause |
| A boot loop | `held`, with an alarm and an event |
| A closed pipe for `node`, `connect`, `console` and `disk serve` | They went on |
| SIGABRT to guests and supervisors | No core file. Each process had the limit and the filter |
| A stop that a power cut ends, and a dead leader | "At least" 13.7 s of the 15.8 s that a client saw, and 32.2 s of 33.0 s |

## What is left

- A boot loop's count begins again with a move, so the desktop was "running" for 23 s after it arrived.
- A dry run from a node with `move_unverified` does not say that the move would be unverified.
- A rescue waits for its first rehearsal, though it may go without the check.
- With a daemon's file size limited to one byte, a rescue's attempts were all "not ready within 250ms", and the desktop rebooted. 7abad894 does the same. The cause was not looked for.
- Not tried: the clock after a long doubt, a closed pipe for `demo`, N2 after a real recovery, and C8's drained nodes against a real cluster.
