# Work that was set aside

Three submissions after 044f7a6 never passed CI. Their own commits, which ended just after b9fe649b, are lost. Their last tree is commit 6c2b1869, and the commit after it returns to 044f7a6's.
`git diff 044f7a6 6c2b1869` shows all of it, and its `journal/` has the designs and the runs. None of its formats was released, so its protocol version 4 is not the released one.

## What it has

A client in the browser, single sign-on, snapshots, off-site copies, shared patches, moving ahead, rebalancing, UEFI and other guest hardware, KVM by default, and work on speed.
Three of its parts mend known bugs: signed calls, witnesses of moves, and outward connections that outlive a move.

## What was measured

These are its own figures, and were not taken again.

| | |
|---|---|
| Trips on time in month.toml, simulated, five seeds | 98.0% to 98.4% |
| Trips on time in a real run of month-day.toml | 84.3% |
| northlake.toml | No violation |
| An independent check | 5,656 moves and 689 faults, with nothing lost and no second owner |

## What was wrong with it

- Off-site copies made trips late. Once they gave way, the oldest behind a full link was 12 to 15 hours old.
- A run of 50,000 desktops had 1,278 violations.
- The median freeze of a virtual machine was 50 to 60 ms longer, and on busy cores 3 of 60 passed 500 ms.
- KVM was the default, and had never been run.
- Four tests had become looser.

## What was taken back

Each of these bugs was in 044f7a6 too.

- [slow-guest-loses-keys](bugs/slow-guest-loses-keys.md)
- [scrub-said-nothing](bugs/scrub-said-nothing.md)
- [stalled-host-overstates-freeze](bugs/stalled-host-overstates-freeze.md)
- [removed-mark-never-returns](bugs/removed-mark-never-returns.md)
- [ledger-keeps-last-sender](bugs/ledger-keeps-last-sender.md)
- [home-never-expected](bugs/home-never-expected.md)
- [idle-flows-test-race](bugs/idle-flows-test-race.md)

So was its way of running CI's lanes in pairs, but not its thinner load on each core. Its last failure in CI was [two-processors-run-stale-code](bugs/two-processors-run-stale-code.md).

Signed calls, witnesses and lasting outward connections have not been taken back yet. Nor has its `lost-desktop-ends-connect`, which has not been tried on 044f7a6.
