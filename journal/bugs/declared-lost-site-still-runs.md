# A site that was cut off ran on after it was declared lost

**Found by** an outside check of the promises at 044f7a6.

**How it showed.** Its desktop was recovered elsewhere, and both sites acknowledged writes. So did a lost site that started again with no WAN.

**Cause.** Nothing fenced a site that heard from no other.

**Fix.** A lease between sites (R10, R11), which every recovery waits out. Its end pauses only desktops that have standbys, and keeps their memory. [site-lease.md](../site-lease.md) has the options.
Where the lease cannot stop the lost sites, nothing is recovered by default (R12): they are as many as the rest, or one has never shown that it runs protocol version 5. A survivor in version 4 is waited out from when it has the loss.
A site that is cut off no longer frees its desktops by declaring the others lost.

**Cost.** Such desktops pause once their site has been cut off for 51 to 60 s, and after a power cut they boot only once other sites answer. A recovery comes no sooner than 63 s after the last contact, or after the declaration while a survivor runs 044f7a6.

**Test.** `sitelease_test.go` and `fence_test.go` in the simulation, whose random losses leave the site on in half the cases. The models are `spec/sitelease.pml` and `spec/sides.pml`.

## Why a desktop runs once by default

Let site H run a desktop that site R has recovered, with every ledger in version 5. The survivors S agree on which sites there are (N2), have lost the same k, and grant H nothing (R11).

1. H lacks R's lease, so by R10 the sites that it hears and R knows of outnumber those that it does not hear, or else H has fenced R.
2. The former are all lost, so they are at most k. The latter include the s survivors that have had a lease from every lost site, which H therefore counts. A site that R has never heard of has a later roster, and counts them too.
3. R12 gives s > k, or s = k = 1. So H has no majority.
4. For H to fence R, all of S must be lost there, and R12 must hold the other way round. With 3, that leaves s = k = 1.

## Why the overrides must stay

A site gets the same messages, none, whether the other side has burnt down or is cut off. So whatever lets it go on in the first case does in the second. Each row is a state that a real loss produces, and in which no message will ever come.

| Override | Without it |
|---|---|
| `--switched-off` | The desktops of two sites of three that are destroyed could never be recovered. Those two cannot be made to pause instead, since they see only that one site is down |
| `site recover` at a site that is cut off | Its desktops stay paused for as long as the cut. Its plan names each one that could run twice |
| In a cluster of two, each declares the other lost | The survivor of a real loss could not run its own desktops. A fixed tie-break only chooses which site's loss is final |

Each is an admin's order, is in the history, and states something false when it does harm.

## What is left

- A site in version 4 recovers without waiting, unless [an upgraded site takes the order](loss-plan-promises-fence-in-upgrade.md). A loss that it has recorded counts as fenced there after its upgrade, though [not at the sites that it answers](upgrade-releases-unfenced-recovery.md). Its leases cannot say that it is new.
- A sole survivor that was restored from snapshots, with its roster, does not know of sites that were added since, and so breaks step 2. If the restore shows, it needs `--switched-off`.

The first was left in 7abad894. A ledger below protocol version 5 now [only replays and upgrades](../old-ledgers.md), so that case is gone. `TestAnOldLedgerRunsNothingAndRefusesEveryOrder` shows the refusal.
