# Keeping old ledgers' replay fixed

## The problem

A ledger's log holds commands, and not their results. So every release must compute from an old entry just what the release that wrote it did,
or an upgraded node and its old neighbour disagree, with no error. Nothing checked that. The archives of stored formats only booted a desktop.

Replay also called into code that is meant to be tuned: `policy.WithTrip`, `policy.WithHint` and `guest.Overhead`. Keeping six weeks of trips in place of two would have split a site in mid-upgrade.

## Cutting the ties

| Option | Verdict |
|---|---|
| Copy the functions into the ledger | The simulator uses them too, so there would be two of each |
| Have the proposer put the result in the command | Right for the overhead, but old entries still need the old formula |
| A small package below both, `base/travel`, that says it is a stored format | Chosen for trips and hints. The policy gives the same record its own type and methods |
| Make the formula the ledger's | Chosen for the overhead, with a test that it covers QEMU's code cache |

The ledger now imports neither `policy` nor `guest`.

## The pins

`consensus/replay_test.go` hashes the state after the snapshot and after every entry, since a later entry can overwrite a difference. It hashes the CBOR, and not the compressed snapshot, which a new zstd may change.
The hashes were computed by bd0bd81 itself, with the test copied into its source.

The archived clusters' ledgers are mostly 2,100 repeats of one command. So the tests of three releases were also run with a hook that wrote down every log that a ledger was given.
From those 40,054 logs, a greedy cover picked the fewest bytes that reach each combination of version, kind of command, success or refusal, and rough length.

| Release | Logs | Picked | Entries | Kinds of command |
|---|---|---|---|---|
| 5ede9da | 8,551 | 52 | 2,379 | 50 |
| cf2d4c0 | 10,295 | 66 | 3,563 | 55 |
| bd0bd81 | 21,208 | 115 | 5,860 | 79 of 85 |

7abad894's 124 logs came from 2,380 of its simulated scripts, by a greedy cover of the ledger's blocks of code. They reach 65% of that package's statements, which include all that only reads.

The first three take 650 kB and 8 core-seconds. They do not reach every branch, so they catch a careless change and prove nothing.

## Founding in the present version

A new ledger began in version 1, and rose when three nodes had joined. Orders that came in between ran by version 1's rules, and a site whose third founder died just then stayed there.

| Option | Verdict |
|---|---|
| Begin every new ledger in version 4 | A founder of bd0bd81 would begin in 1, and silently compute another state |
| Take no command until three have joined | No format changes, but a site with two founders up would hang |
| The census tells each founder's version. If all are alike, the first join carries another format byte, and sets the version | Chosen. An old daemon stops at that byte, and mixed founders go the old way |

The second founder's join can look like the restart of a whole site, which in version 3 and later begins a review that waits for every other site. So a founding entry is never taken for a restart.

## What went wrong

bd0bd81's archive would not open at first. Its folders name their cluster, and its replicas carry an imprint that tells a copy from the original. Both guards were right: an unpacked archive is a restored backup under strange keys.
The test now renews those two files. Before that it passed or failed by whether it looked for alarms before the failover had raised one.

An archive of protocol version 6 did not open at first either, for the same reason: the data folder itself had gained an imprint, so its sites suspended their tokens as after a restore. That was right too. The test renews that file as well, and `TestTheFormatsOfThisSourceOpenAsAnArchive` now records and opens an archive in every run.
