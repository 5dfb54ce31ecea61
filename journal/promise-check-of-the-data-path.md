# The check of the promises after the new data path

This covers what was added from 044f7a6 to f387de2d. [The list](promises-in-version-4.md#added-since-044f7a6) gained P109 to P124, and says how each was reached.
A model that had written none of the product used the outside checker of [the last check](promise-check-in-version-4.md), and `tools/audit`. Seeds were chosen beforehand, from 47001.
No run lost a write, brought wrong memory or a wrong disk, or had two owners, but for the stale copy that a restored site is known to run by itself.

| Seed | What ran | Moves that arrived | Faults | Acknowledged writes | Result |
|---|---|---|---|---|---|
| 47001 | The storm at 10,000 Mbit/s, with drains, at bf6082d0 | 1,363 | 69 | 63,387 | Passed |
| 47002 | The same, with half the nodes on bd0bd81 | 985 | 73 | 52,179 | Passed |
| 47003 | Five sites, and a published image | 753 | 72 | 42,831 | Passed at the second try |
| 47004 | 10,000 Mbit/s, and a published image that rots | 982 | 100 | 54,489 | Passed at the second try |
| 47005 | Moves ahead, with 52 users who connect at any moment | 13, and 17 were called off | 23 | 4,546 | One stop of 519 ms |
| 47006, 47007 | Witnesses, among four and five sites | | | 5,493 | Passed, 47007 at the second try |
| 47008 | The audit, with two releases and a virtual machine | 563 | 28 | 45,868 | One bug |
| 47008 | With the fix: two releases, and only sites that are cut off | | 13 | | Passed |
| 47010 | With the fix: moves ahead, with 69 users | 107, and 4 were called off | 22 | 14,680 | Passed |

Only the first audit had cores of its own. Its 563 freezes took 72 ms at the median, and 405 ms at most.

## What it found

- [cut-off-site-issues-keys](bugs/cut-off-site-issues-keys.md), which is fixed but for a daemon that starts while it is cut off.
- Of 20,000 seeds of the simulation from 4800000, 4805333 failed, by a mistake of its checker. A late answer to an abandoned attempt made it take the destination for the owner, so it did not excuse a wait of 502 ms when the real host's daemon crashed. The last 11,750 seeds ran with that mended.

## Runs that failed otherwise

Starting six clusters at once was a mistake. The machine's load reached 200, and the checker's own timers were up to 2.2 s late.
47003, 47004 and 47007 then failed for long stops, slow disks or moves that were abandoned for time, and for nothing else. They were repeated unchanged at a load of 50 to 150, and the table has those runs. The stop in 47005 is of the same minutes.

## What the checker gained

These depend on the outside checker or overlay the tests, so they are not in the repository.

| Addition | What it does |
|---|---|
| `-published` | Two writes in five are blocks of another image, and half of the others are such a block shifted by 512 bytes. That image is removed from sites and pushed again without a break. About 200 moves of each run reported bytes saved |
| `ahead` | Books a new desktop, and connects its user up to a second after its move appears. Once it has answered, it must stay at that site |
| `witnesses` | Cuts a site's power while another is silent: its desktop had left after 4 to 6 s. Then restores a site while the real desktop's site is silent and one witness has missed the move. The stale copy ran in one trial of five, and did not leave |
| `flows` | A Linux guest sends numbered lines to an echo server through eight moves, while its holder and its host are killed, paused and cut off for 1 to 5 s. All 4,300 came in order on one connection. `drain --wait-flows` waited. With the host's site cut off, the server had its reset after 30.2 s, and the guest had one too. A first version cut the holder off from the server, and wrongly expected a reset there |

## The known bugs' scripts

At bf6082d0, 105 of 106 runs passed. At f387de2d, one more and nine of those that concern guests' connections ran, and all but one passed.

| Script | Why it did not pass |
|---|---|
| `guest-lacks-avx2` | It is not yet fixed |
| `firewall-drops-move-reset` | It demands a reset after a move, which the connection now outlives. With the holder's node killed after the move, the same guest gets its reset through its firewall |

The three that judge time were not run: `boot-crowd-stalls-disks`, `rolling-restart-freezes-move` and `throttled-source-long-freeze`.

## The tests that changed

Every edit that took a line from a test was read, up to 8b76c318. These are looser than they were:

- `TestAfterEachAbortNothingIsLeftButTheStandby` excuses any goroutine under `Mover.Run` or the catalog's loops, and no longer only one that sleeps. It would miss a mover that is stuck.
- `playMonday` turns moving ahead off, so its tests no longer cover the default.
- `TestAUserMayCallOnlyTheseProcedures` allows three more, of which one names no desktop.
- `TestAClientShowsNoTokenToAnExpelledNodesKeys` lets the client call that node. It checks instead that what was sent is of no use.
- `TestAMoveInsideTheSiteKeepsTheBaseForDiffs` lost its check of the scratch store, which is gone.

`TestEachDirectionHasTheRateThatNodesWouldUse` is as strict, but expects 100 Mbit/s where it expected 20, since a link's directions can now differ.

## What it does not show

- P114, P115 and P119 to P124 were not reached: bookings' rules, rebalancing, what a silent site holds up, sign-in and the browser.
- Stand-ins had at most 64 MiB, so few batches were in flight at once. No virtual machine crossed a fast link, and no page of memory was made to match a published image.
- No removed image was gone long enough for its layer to be collected.
- Outward flows were tried only with TCP and one release.
