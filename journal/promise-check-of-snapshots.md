# The check of the promises after snapshots and off-site copies

This covers what was added from 7bebcf16 to d6a09788. [The list](promises-in-version-4.md#added-since-7bebcf16) gained P125 to P145, and says how each was reached.
A model that had written none of the product used the outside checker of [the last check](promise-check-of-the-data-path.md), and `tools/audit`. Seeds were chosen beforehand, from 48001.
No run lost a write, read a wrong disk or snapshot, saw half a rollback, had two owners, or left data after an erasure.

| Seed | What ran | Moves that arrived | Faults | Acknowledged writes | Snapshots, rollbacks | Result |
|---|---|---|---|---|---|---|
| 48001 | The storm, with half the nodes on bd0bd81 | 153 | 47 | 28,406 | | One stop of 620 ms, with the cores 97% busy |
| 48002 | `past` | 15 | 11 | 1,136 | 85, 19 | Failed: see below |
| 48003 | `states` | | 2 | 125 | 34, 1 | Right data; stops misjudged |
| 48004 | `oldsite` | 8 | 6 | 60 | 9, 4 | Right data; a stop misjudged |
| 48005 | `cramped` | | | 664 | 24, 4 | Passed. The longest write took 0.19 s |
| 48006 | `past`, with four sites | 78 | 60 | 3,004 | 202, 58 | Failed: see below |
| 48007 | `far` | 19 | 4 | | 12, 0 | Passed |
| 48008 | `midway` | 1 | 5 | 660 | 37, 16 | Right data; one wrong answer |
| 48009 | `parted` | 87 | 14 | 1,946 | | Passed |
| 48010 | The storm at 10,000 Mbit/s, with a published image | 241 | 26 | 29,094 | | Passed |
| 48011 | The audit, with two releases and a virtual machine | 426 | 22 | 29,819 | | Passed |
| 48012 | `past` | 74 | 40 | 2,996 | 215, 68 | Passed |

The first seven ran at 5b52d4a2, 48008 at 256563c6, and the rest at d6a09788. None had cores of its own: the machine's load was 45 to 115. Even so the audit's freezes took 82 ms at the median, and 412 ms at most.

## What it found

- [refused-rollback-takes-effect](bugs/refused-rollback-takes-effect.md), which is fixed but for a call that is repeated after the deletion.
- `offsite list` said "0 of 5 could be recovered" of desktops at a site of bd0bd81, whose copies it knows nothing of. It now counts those apart.
- While a site that a desktop has visited is still on bd0bd81, `snapshot list` prints the list and ends with code 4, as if that site were silent. This was left, since it ends with the upgrade.
- One guest's history can fill a node until it has under 1¼ margins free. The node then takes no snapshot of any desktop, and so none is thinned by the schedule either. That is documented and raises an alarm, but it lasts until an operator acts.

## Runs that failed otherwise

In 48002 and 48006, three hourly snapshots were gone after the loss of a site, with five later ones listed where the schedule keeps six.
The likely cause is a sixth that was taken just before the loss, and never left its site. The records do not prove that, since the checker listed too seldom. It now lists without a break before the loss, and counts every later one that it has seen. 48012 passed so.
By the code, a snapshot that is at two sites can indeed be displaced by one that is at one. That and what is left open above were [fixed later](snapshots-closing.md).

48002 to 48004 also counted the stops of their own rollbacks and deletions as freezes, since the checker did not record those as orders. 48005 first failed to start, on a setting that is rightly refused.

## What the checker gained

These depend on the outside checker or overlay the tests, so they are not in the repository.

| Addition | What it does |
|---|---|
| `past` | Each desktop has one writer, so its disk passes through known states. Every export, snapshot, clone, imported chain and recovered disk must be one of them, and of the right time. Desktops are moved, grown, deleted, restored and rolled back under faults, with a snapshot every 6 s and a goal of a minute. Then a site is lost under load, and at last all is erased and searched for. With one reading in twenty falsified, seed 48013 failed as it should |
| `midway` | Slow disks make rollbacks of 32 MiB take seconds. Meanwhile the host is killed, crashed or wiped, the site loses power, the desktops are deleted, started and moved, or the site is lost |
| `states` | Loses two sites in turn, with desktops that are stopped, deleted, restored, rolled back, grown, reassigned, imported, or on an image that only their site has |
| `oldsite` | Takes desktops that have snapshots to a site of bd0bd81, deletes and erases some there, and upgrades it |
| `far` | Leaves history two moves behind, then deletes, erases and loses the desktops. It also makes chains across folders and links, and with colons and spaces in their names |
| `cramped` | Fills two sites with history, and then one with other files |
| `parted` | Moves desktops across a cut, while the third site's nodes fail |
| A Linux guest | Seals a key, goes back to before that, and seals another. It must find the right one after a rollback on a grown disk, in two clones, and in two imports |

## The simulation, and the known bugs' scripts

16,800 seeds from 4900000 passed, of the 20,000 that were wanted. They take no snapshots, so the storms of snapshots and of deletions each had 700 new seeds too, and passed.

Of the scripts' 107 runs that do not judge time, all passed but `firewall-drops-move-reset`, which fails by design. Of the three that do, `boot-crowd-stalls-disks` passed. With the load at 170, `rolling-restart-freezes-move` was broken off and `throttled-source-long-freeze` was not run.

## The tests that changed

Every edit that took a line from a test was read, up to d6a09788. One was made strict again: the simulation's check for litter excused a disk-only copy at any number of sites, and now allows a deleted desktop one. About 12,800 of the seeds had that. These are looser than they were:

- `playMonday` and `TestDesktopsThatGoAheadSendTheirNightOutwards` turn off-site copies off, so they no longer cover the default.
- `TestAFileThatIsSavedAgainIsMadeFromTheStandbysOldOne` has a link of 2 Mbit/s instead of 10, and so five times as long to search. It failed now and then at 10.
- `TestALinkThatCannotCatchUpStillServesTomorrowAndItsSmallerLateMoves` waits 25 hours instead of 13. The promise itself was weakened, and moves.md says so.
- `TestEveryCopyIsErasedInTimeAlsoOnNodesThatWereOffline` no longer sees a silent keeper listed after a plain delete, since its copy now stays. It still does after the erasure.
- `TestASourcesNextDaemonFindsAMissedWrite` kills the source one step later.
- `TestADesktopWhoseResizeARestoreHasUndoneStillMovesToItsStandby` has copying ahead off during the resize.
- `TestAfterEachAbortNothingIsLeftButTheStandby` excuses one more loop, and `TestAUserMayCallOnlyTheseProcedures` allows four more calls.
- The lab's checker allows a second more of silence for each 5,000 desktops on other machines. Smaller runs are judged as before.
- The simulation draws one more kind of fault, so the seeds of `TestSeedsThatOnceFailed` may be other worlds now.

## What it does not show

- P128, P133, P143 and P145 were not reached, nor daily and weekly snapshots.
- No layer was collected while only a snapshot needed it, and no node that had snapshots was removed.
- No site was restored from old disks while it had snapshots.
