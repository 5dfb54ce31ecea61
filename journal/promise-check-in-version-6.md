# The promises, checked in protocol version 6

A model that wrote none of the product recorded what real clients sent and got back while nodes crashed, paused and were cut off, and judged the record against [the list](promises-in-version-6.md). The checker shares no code with the product. Its seeds were written down before the runs.

**No desktop had two owners, no acknowledged write was lost, and no move changed memory or disk,** in 896 arrived moves, 449 faults, 310,485 writes and 311,906 reads. A false `--switched-off` ran desktops twice, as the manual says that it does.
Of 219 rows, 155 held, 9 had failures, and 55 were not reached.

**The check says little about time, and has under a third of the moves that were planned.** A whole run of CI shared its cores, and the load was up to 440 on 32 of them. Daemons stood still for up to 3 s, so moves rightly waited, and most storms ended at their first stuck move. It must be repeated on idle cores.
The runs `last` and `last-mixed` came once the load had fallen. In their 358 moves and 119 faults only P24 failed, eight times, each with a fault at the desktop's host.

## What failed

| Rows | What happened | Verdict |
|---|---|---|
| P24, P36 | A host failed in the freeze, or two sites lost contact in it | The brief's words are broken, and the README has both as limits. Some cases of P24 had no fault, and belong in the next row |
| P25, P32 | Desktops stood still for over 500 ms with no fault, once for 7 s | The logs that I read blame starved daemons. I cannot rule out another cause |
| P37 | After the faults, moves still waited at 40 or 60 s | The reasons that I read were a lack of cores, or attempts that came late |
| P177, P178, P38 | In a cut of 304 s, a desktop stood still for 16.6 s, and a failover took 12 s where 9 are allowed | All four daemons logged absences of 1 to 3 s then. In a second cut the daemons used 0.7 cores, against 1.0 before it, so the cut does not seem to be what starves them. In that cut, of 124 s, no desktop stood still, but 42 of 27,598 requests waited 0.5 to 1.7 s. The 500 ms are not confirmed |
| P85 | A stop of 1.6 s was listed as 1.0 s | Seen once, on starved daemons, and not traced |

Four things break no row:

- A sign-in behind a cut took 0.6 to 6.3 s, with a client file that lists the silent sites' nodes too.
- A daemon that restarts beside one hung guest took 5 s to join, and its other desktop booted only then. The check of 044f7a6 saw the same.
- A virtual machine on a disk with a GPT, and with no boot loader or EFI partition, is shown as running.
- A write waited 0.6 s beside a hung disk, which is [a known issue](bugs/host-disk-stalls.md).

## The new rules

| Rule | What was seen |
|---|---|
| No way to recover | Refused, with all three ways named. 75 s later the cut-off site still served its users |
| `--switched-off` | The recovery took 1 to 2 s. With a false word, the old copies stopped 0.6 s after the link returned, and `node export` had every write that they had acknowledged |
| Waiting for a lease of 20 s | Each desktop ran elsewhere 33 s after the cut, and never at two sites |
| `--as NEW` | The copy had a disk of the time shown, no token opened it, and a virtual machine reached nothing until `--outward`. The originals lost nothing |
| Twins | With a different last write in each copy, and under faults, one ran at a time. Either could be chosen, and the other was exported whole |
| The check of the memory | Writes were planted behind the tracker until the pause, in four desktops of 384 MiB that 7abad894 had booted. The last was at the destination each time. The commit before the new rule passes that too, since its check fitted, and fails only the seal. A check that does not fit was not reached |
| `node restore` | It refused another node's file, a cut one and a folder in use. A whole site's restore from such files under load passed once while the checker was being mended, and its counted run did not finish |

## What was wrong with the checker

- **Its silent cuts of the WAN dropped nothing.** They relied on rewriting a packet's protocol, which had no effect on this kernel. I noticed only because `desktop recover --as` said that a site behind a cut answered. A cut that drops no packet is now a violation. I do not know whether earlier checks had the same fault.
- It no longer caught a cutover in doubt, and its proxy for late orders could not pass signed calls on.
- Six claims of known bugs now assert the limits that guarantees.md states, and four that the manual contradicts are gone.
- A falsified read, run, epoch, wait, refusal, unverified move and late stop each make it fail.

Two runs failed by the checker's own fault, and were repeated: one lacked `--keep-memory`, and one put 7abad894 back on an upgraded site. `upgrade` and `restore-calm` were ended early, and judged as far as they were recorded. `lost-site` ended before its loss.

## The runs

Those named `mixed` had five of ten nodes on 7abad894. Rules that start with K are claims of known bugs, `freeze` counts under P25, and `recovery` under P37.

| Run | Commit | Seed | Arrived moves, faults, writes | Cores busy | Violations |
|---|---|---|---|---|---|
| `copy` | 45fe2071 | 861023 | 6, 1, 6610 | 94% | none |
| `crashes` | 7c9c345d | 861006 | 43, 10, 22414 | 88% | P24 1, P32 2, freeze 1, recovery 6 |
| `expiry` | 45fe2071 | 861024 | 6, 1, 3473 | 94% | none |
| `false-word` | 45fe2071 | 861022 | 3, 1, 3703 | 94% | none |
| `guests` | 45fe2071 | 861015 | 0, 4, 0 | 94% | K44 1 |
| `in-doubt` | 45fe2071 | 861035 | 0, 4, 665 | 92% | P24 1 |
| `known` | 45fe2071 | 861014 | 29, 49, 11326 | 93% | K101 1, K121 1, K122 1, K127 1, K92 1, K93 1, P24 4, P36 2 |
| `last-mixed` | 1515f83e | 861060 | 211, 64, 12378 | 72% | P24 4 |
| `last` | 1515f83e | 861059 | 147, 55, 11817 | 80% | P24 4 |
| `late` | 1515f83e | 861029 | 0, 0, 0 | 88% | none |
| `later` | 45fe2071 | 861033 | 0, 2, 473 | 94% | none |
| `lean-long` | 1515f83e | 861056 | 44, 30, 21011 | 90% | P24 3, P32 18, freeze 21, recovery 1 |
| `lean-mixed` | 1515f83e | 861055 | 2, 13, 3299 | 96% | P32 1, freeze 1, recovery 1 |
| `lean` | 1515f83e | 861054 | 40, 29, 7895 | 82% | P24 1, P32 1, freeze 1, recovery 1 |
| `ledgers` | 45fe2071 | 861038 | 0, 3, 72 | 92% | none |
| `long-cut` | 7c9c345d | 861004 | 67, 7, 40147 | 95% | P177 27, P177-incr 163, P177-write 411, P178 2, P25 3, P38 2, P85-length 1 |
| `long-storm` | 7c9c345d | 861003 | 15, 0, 9659 | 93% | recovery 2 |
| `lost-site` | 1515f83e | 861013 | 15, 10, 13819 | 95% | P24 1, P25 4, P32 2, freeze 2, recovery 7 |
| `memory` | 45fe2071 | 861020 | 4, 8, 426 | 94% | none |
| `mixed-cuts` | 7c9c345d | 861007 | 43, 39, 16568 | 90% | P24 1, P32 6, freeze 11 |
| `mixed` | 7c9c345d | 861002 | 37, 15, 20572 | 92% | recovery 8 |
| `not-restored` | 45fe2071 | 861032 | 0, 2, 723 | 91% | none |
| `off` | 45fe2071 | 861018 | 3, 2, 10810 | 94% | none |
| `one-of-three` | 45fe2071 | 861037 | 0, 2, 474 | 91% | none |
| `plans` | 45fe2071 | 861036 | 0, 3, 539 | 93% | none |
| `requests` | 1515f83e | 861028 | 15, 10, 2112 | 97% | none |
| `restore-calm` | 1515f83e | 861047 | 4, 0, 6954 | 92% | P32 24, freeze 59, recovery 2, cases-not-finished 3 |
| `rules` | 45fe2071 | 861019 | 0, 6, 2447 | 94% | none |
| `short-cut` | 1515f83e | 861058 | 68, 7, 37788 | 85% | P177-incr 12, P177-write 30 |
| `signer` | 45fe2071 | 861039 | 2, 1, 400 | 89% | none |
| `signs` | 45fe2071 | 861017 | 13, 10, 3082 | 94% | none |
| `splits` | 7c9c345d | 861005 | 4, 6, 3332 | 93% | P24 1, recovery 5 |
| `still-on` | 45fe2071 | 861034 | 0, 1, 528 | 94% | none |
| `storm` | 7c9c345d | 861001 | 36, 10, 18425 | 93% | P24 1, P32 1, freeze 1, recovery 1 |
| `twins-lost` | 45fe2071 | 861027 | 0, 5, 0 | 89% | none |
| `twins` | 45fe2071 | 861026 | 0, 13, 0 | 92% | none |
| `two-of-three` | 45fe2071 | 861030 | 5, 3, 963 | 92% | none |
| `two-old` | 45fe2071 | 861031 | 0, 3, 131 | 91% | none |
| `upgrade` | 1515f83e | 861008 | 31, 17, 12700 | 89% | P24 1, P25 1, P32 16, freeze 21, recovery 3, cases-not-finished 1 |
| `wait` | 45fe2071 | 861021 | 3, 3, 2750 | 94% | none |
