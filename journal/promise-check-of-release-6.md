# The last outside check of release 6

A model that wrote none of the product recorded what real clients sent and got back while nodes failed under load, and judged the record against [the list](promises-in-version-6.md). The checker shares no code with the product, and its seeds were written down before the runs.

**No desktop had two owners, no acknowledged write was lost, no move changed memory or disk, and no erased data was left.** It found [one bug](bugs/wipe-without-quorum-understates-reboot.md), which lists a stop as too short, and is open.

| Commit | Arrived moves | Faults | Of those, beside 7abad894 |
|---|---|---|---|
| f8606f2d, two small fixes before the release's final code | 1,758 | 559 | 586 and 226 |
| a6f23d43, where the check began | 2,203 | 558 | 483 and 73 |
| Four commits between them | 1,376 | 375 | 167 and 76 |
| All | 5,337 | 1,492 | 1,236 and 375 |

**The goal of 3,000 moves and 700 faults on the final commit was missed,** in half an hour on four cores. Virtual machines made only 11 of its moves, under 3 faults, since their cores were too slow for more. The last rolling upgrade ran on 08644035, which differs from it only in the day simulator.

The runs had four or five cores of a crowded machine, so they say little about time. Most moves were of stand-ins with 8 or 16 MiB, between sites that were 20 to 40 ms apart. A fault is one that the checker injected, and restarts in an upgrade count.

## The promises

The verdicts are model-labelled, and cover all the runs below. "Held" means that no case failed. A row of the list that is not named here was not checked again.

| Promise | Rows | Verdict |
|---|---|---|
| One owner, in rising epochs, and a lease that ends | P1 to P3, P5 | Held |
| No lost write, through crashes, power cuts, rot, and wiped or old disks | P7 to P9, P12 to P14, P18, P154, P155 | Held |
| The same state after a move, and no reboot without a cause | P19 to P23 | Held |
| The brief's freeze, which has no conditions | P24 | **Broken 26 times.** Each had a fault at the desktop's host, or several at its site. The README has both as limits |
| The manual's freeze | P25 | Held. With no fault, the longest stop was 374 ms |
| Connections outlive moves, and lose no byte | P30, P31, P35, P166 | Held |
| A move adds at most 500 ms to a user's wait | P32 | **Failed 11 times,** with waits of 539 to 747 ms. Seven were busy emulated guests, which is [a known issue](bugs/two-processors-run-stale-code.md). Three were in the audit and one in the first storm, on full cores |
| All is well once faults end | P37, P38 | Held for desktops and disks. **In three runs moves had not arrived after 40 s,** and the nodes said that they lacked cores |
| Daemons stay up, and keep no processes, files or memory | P41 | Held |
| Revocation | P59, P61, P96 | Held |
| Deleting, restoring and erasing | P55 to P57, P202 | Held |
| Drains and pauses | P71, P72, P74 | Held, as far as no cutover began that they forbid |
| Late and repeated orders | P45 to P53 | Held for the audit's 44 delayed orders. The scenario `late` was not run |
| True answers about moves and hosts | P83, P84, P86, P146, P147 | Held |
| Every stop is listed, with bounds that hold | P85 | **Four were listed too short,** all at sites that had a node of 7abad894. One is the bug above. One, by 0.6 s, is [that release's](bugs/dead-leader-understates-reboot.md), whose node led the ledger. Two, each under several faults, were not traced |
| An upgrade from 7abad894 under load | P22, P76, P136, P257 | Held. Three upgrades of ten nodes had no other fault, and rebooted nothing. Two of them had virtual machines. Over half of the steps forward were by `node reload`, and some nodes went back and forth |
| Sleep | P250 to P254, P256 | Held, also for two Linux guests |
| Snapshots, rollbacks and undos | P220, P221, P224 to P226 | Held, awake and asleep, and while the desktop moved. No clone was made |
| Moves ahead | P234 | Held in 41 that arrived, some of them asleep |
| Off-site copies and a lost site | P78, P79, P183, P227, P228 | Held in five losses of a site whose desktops had snapshots, with about half of them asleep, and in two other losses |
| A site that is cut off | P177 to P179 | Held in the audit's one cut, of only 40 s |
| Restores of whole sites, twins, waivers and the browser | P152, P153, P189 to P191, P239, P259 to P265 | **Not reached** |

## Where the features meet

In the new scenario `together`, each of six desktops is written and perhaps put to sleep. It is then moved or expected elsewhere, while a snapshot is taken or it is rolled back. Faults, of which `node reload` is the commonest, aim at nodes that are saving or loading. At the end their site is lost.
A snapshot is judged as an export of the time of its command, and must read the same ever after. An undo must be the disk just before its rollback. A recovered disk must be of one moment, no earlier than was shown, and every snapshot that was listed at a second site must outlive the loss.

My first guess, that a booking would send any idle desktop ahead, gave three such moves a run. A desktop stays for 90 minutes where its user was, and each went ahead only once. Replacing it after each trip gave sixteen.

## Violations that were no fault of the product

| Rule | What happened |
|---|---|
| `daemon-stays-up` 76 and `recovery`, in 947011 | I let a fault put 7abad894 back on a site that was wholly upgraded. That daemon rightly refused |
| `daemon-stays-up` 9, in 948003 | A daemon was started while all of its syncs failed. It named the error, and started once they worked |
| `orders`, in 948003 | A deletion was refused while its site was cut off, as P202 says |
| `lost-site`, in 947006 | The checker gave a bare `--yes` |
| P38, in 947010 | The rule took an ordinary move, after the host had returned, for a failover. It now needs the stop to begin in the fault |
| P83, in 947023 | A move of 56 ms came at the end of 8.4 s with no quorum, and both were listed. But the stop's cause was given as "its site was cut off from the others", though two of its nodes were down. I did not trace that |

Seeds 947001 and 947003 ended in their set-up, which lacked `--keep-memory`. So did two cases of `requests`.

## The checker

`experiments/outside-check/release-6.patch` goes on top of `sleep.patch`.

- `sleep.patch` had taken most rules out for all scenarios. They are back wherever nothing sleeps, and the first storm was judged again by them.
- Its silent cuts of the WAN again lacked [an earlier mending](promise-check-in-version-6.md#what-was-wrong-with-the-checker). They now drop packets, and count them.
- `sprint` is a storm for few cores, with the same rules. It has nine nodes, six desktops of 8 MiB, a quarter of the requests and no floods, and makes about three times as many moves.
- Falsifying a read, snapshot, export, increment, run, epoch, checksum, host, stall, wait or revocation each makes it fail. One falsified revocation went unnoticed, since its token's last use had been 2.7 s before.

## The reproductions of earlier bugs

Of 181 runs at a6f23d43, 150 passed at once. Of the other 31, 27 passed when they were repeated. They had lacked cores, a kernel or a tool, or they needed `--any-plan`, `--switched-off`, `--keep-memory` or a renamed field. One now accepts the refusal of P202 in place of exit code 4.

| Case | Why it does not pass |
|---|---|
| `live-backup-restores-blank-disk` | It **fails**: a site that is restored from rsync's copies of running nodes loses data, under alarms. [The fix](bugs/live-backup-restores-blank-disk.md) was `node backup`, and data-folders.md warns against such copies |
| `compare-move-refused-late` | It writes a desktop's memory from outside, which is now sealed |
| `half-upgraded-restore-revives-token` | It waits for a desktop to run at a restored site that is cut off, and none did |
| `emptied-run-dir-hangs-disks` | It could not be set up at 7abad894 either |

So no case shows a bug that the known issues lack, unless one counts rsync. Four cases pass whose bugs still have rows there, each for a narrower remainder: `emptied-run-dir-reboots`, `idle-wan-cut-no-alarm`, `private-layer-left-on-one-node` and `qemu-outruns-its-lease`.
The three that judge time were not run, nor the one that needs 10 GB.

## The runs

A mixed run had four or five of its nine or ten nodes on 7abad894. Writes are those that `disk serve` acknowledged. Virtual machines check their own.

| Run | Commit | Seed | Arrived moves | Faults | Writes | Cores busy | Violations |
|---|---|---|---|---|---|---|---|
| `storm` | a6f23d43 | 947002 | 34 | 10 | 11,026 | 93% | P32 1, recovery 8 |
| `storm`, mixed | a6f23d43 | 947005 | 9 | 5 | 9,139 | 96% | recovery 5 |
| `together` | a6f23d43 | 947006 | 15 | 22 | 466 |  | lost-site 1 |
| `machines` | a6f23d43 | 947004 | 37 | 23 | 0 | 88% | P24 1, P32 1 |
| `together` | a6f23d43 | 947008 | 26 | 54 | 822 |  | none |
| `upgrade` | a6f23d43 | 947007 | 142 | 19 | 17,860 | 86% | none |
| `storm` | a6f23d43 | 947010 | 263 | 51 | 31,889 | 87% | P24 1, P38 1 |
| `sprint` | a6f23d43 | 947013 | 470 | 58 | 9,229 | 83% | none |
| `upgrade`, virtual machines | a6f23d43 | 947009 | 68 | 17 | 4,268 | 82% | P32 3 |
| `tools/audit`, mixed and then upgraded | a6f23d43 | 947014 | 329 | 23 | 35,157 |  | wait 3 |
| `sprint`, mixed | a6f23d43 | 947011 | 145 | 45 | 8,709 | 84% | P24 4, P85-length 1, daemon-stays-up 76, recovery 1 |
| `sleep` | a6f23d43 | 947015 | 122 | 51 | 740 |  | none |
| `splits` | a6f23d43 | 947012 | 189 | 33 | 12,196 | 96% | none |
| `upgrade` | a6f23d43 | 947016 | 195 | 34 | 29,697 | 89% | none |
| `sleep`, virtual machines | a6f23d43 | 947017 | 7 | 19 | 0 |  | none |
| `together` | a6f23d43 | 947018 | 35 | 49 | 935 |  | none |
| `operators` | a6f23d43 | 947019 | 117 | 45 | 15,513 | 93% | none |
| `requests` | 62407a3f | 947020 | 67 | 6 | 2,468 | 96% | none |
| `sprint`, mixed | 62407a3f | 947021 | 167 | 76 | 7,288 | 97% | P24 4 |
| `lost-site` | 62407a3f | 947022 | 32 | 19 | 9,541 | 96% | none |
| `together` | 62407a3f | 947025 | 22 | 53 | 764 |  | none |
| `sprint` | 62407a3f | 947023 | 374 | 64 | 8,574 | 89% | P24 3, P83 1 |
| `together` | e7e9b37a | 947026 | 38 | 56 | 928 |  | none |
| `answers` | e7e9b37a | 947024 | 79 | 5 | 5,958 | 93% | none |
| `sprint` | e7e9b37a | 947027 | 469 | 72 | 8,597 | 67% | P24 3 |
| `machines` | 70265616 | 947028 | 74 | 9 | 0 | 74% | P24 1 |
| `upgrade`, virtual machines | 08644035 | 948001 | 54 | 15 | 5,178 | 88% | P32 3 |
| `sprint` | f8606f2d | 948002 | 855 | 181 | 17,321 | 73% | P24 5 |
| `sprint`, mixed | f8606f2d | 948003 | 279 | 121 | 13,089 | 86% | P24 1, daemon-stays-up 9, orders 1 |
| `together` | f8606f2d | 948004 | 34 | 40 | 911 |  | none |
| `machines` | f8606f2d | 948005 | 11 | 3 | 0 | 91% | recovery 1 |
| `sprint` | f8606f2d | 948006 | 272 | 109 | 12,747 | 88% | P24 2 |
| `sprint`, mixed | f8606f2d | 948007 | 307 | 105 | 12,590 | 87% | P24 1, P85-length 3 |

## The audit on the final code

6242dbd0 adds two fixes to f8606f2d: the date of a host's copy of memory, and the listing of suspended tokens. `tools/audit` ran on it twice, each time on eight cores and a tmpfs, with no long cut, and ending with a lost site.

| Seed | Stages | Arrived moves | Faults | Longest reported freeze | Violations |
|---|---|---|---|---|---|
| 950001 | With a virtual machine. Half of the nodes on 7abad894 for 3 minutes, then 2 of single faults and 1.5 of overlapping ones | 757 | 49 | 464 ms | **1** |
| 950002 | 3 minutes of single faults, and 4 of overlapping ones | 902 | 51 | 296 ms | 0 |

The violation is of the rule `reports`. In the mixed stage, no alarm named a starved node within 15 s. It was not traced.
