# The promises, checked after the merge of the core

A model that wrote none of the product recorded what real clients sent and got back while nodes failed, and judged the record against [the list](promises-in-version-6.md), which gained P220 to P249. It used the outside checker of [the last check](promise-check-in-version-6.md), on builds from 84ba46e2 on. The seeds, from 864001 and 865001, were written down beforehand.

**No desktop had two owners, no acknowledged write was lost, and no move, snapshot, rollback or recovery gave a wrong disk or memory,** in 553 arrived moves, 465 faults, 249,601 writes and 250,498 reads.
That includes 395 readings of snapshots, 20 rollbacks, 9 clones, and 25 desktops that were recovered from off-site copies. Only 7 moves ahead arrived. Four runs had nodes of 7abad894.

**It says little about time.** CI shared its cores, and the load was 100 to 365 on 32. It has under a fifth of the moves that a final check needs, and only 4 moves of virtual machines.

Two last runs came as the load fell, after the fix below, and are not in those figures. Each had half of its nodes on 7abad894 at first, and no violation. A storm had 69 moves and 50 faults. `tools/audit`, with seed 864101 and no long cut, had 323 moves, 20 faults and a lost site, and its freezes took 82 ms at the median and 243 ms at most.

## What was added to the checker

| Scenario | What it does |
|---|---|
| `past` | A storm in which an hour takes 6 s, so that the schedule, off-site copies and moves ahead are at work. A third of the writes are blocks of a published image, half of them at odd offsets. Each snapshot must be of one moment and always read the same, a rollback must leave exactly its snapshot, and its undo the disk before. Then a site is lost under load, and at last all is erased and searched for |
| `keeps` | A rollback behind a cut, three users of one desktop, the waiver through restarts and power cuts, six rollbacks on slow disks that each meet a fault or a move, and a rebalancing |

Their new claims have not been shown to fail on a planted bug.

## What it found

- [outvoted-node-takes-move](bugs/outvoted-node-takes-move.md), which is fixed. It is the one failure of P83.
- Two tests on real processes raced with the second sender of a verdict, and one failed under load. With the kill delayed by 700 ms it failed in the same way. Both now wait where the verdict is received, and pass with that delay, and ten times without. Their assertions are unchanged.
- While a desktop is at a site of 7abad894, its snapshots cannot be listed or read, though upgraded sites have them. `snapshot list` says to upgrade, but `desktop export NAME@SNAPSHOT` says that the name is wrong. This was left, since it ends with the upgrade.
- **Not explained:** on idle links, with a goal of 40 s, a copy that is part of a standby reached 18 s, where the others stayed within 5 s. The help says that nearly all are within a quarter. At a load of about 300, copies passed goals of 24 and 40 s, under their alarm (P227). The guess is that the standby's memory outbids the renewal until that is three hours old.

## Other failures

| Rows | What happened | Verdict |
|---|---|---|
| P24, P36 | A host failed in the freeze, or two sites lost contact in it | Documented limits, but for the bug above and the next row |
| P25 | One stop of 539 ms with no fault, on cores that were 97% busy | Probably starvation |
| P37 | Moves still waited at 40 s, or an alarm of off-site copies stayed for 60 s. So the long cut never began, and the upgrade and the virtual machines ended early | Starvation, or no second site was upgraded yet |
| P37, P85, P190, P221 | The checker did not allow for the alarm of thinned snapshots, a rollback's own stop, `site confirm` after every site is restored, or a desktop at an old site | The checker was mended. `twins` then passed |

P223, P232, P235, P242, P244, P245 and P247 to P249 were not reached, so nothing here covers UEFI. Nor were about half of the older rows.

## The known bugs' scripts

None that passed before fails now, apart from the race above. Of 182 runs, 166 passed at once. Ten that could not be set up passed when repeated on quieter cores, two of them after a change of flag or field, and one more once it allowed for a guest that is resumed at once.
Two could not fetch a kernel, since the runs had no route out. Two could not be set up before either. Those that judge time were not run, nor the two largest.
