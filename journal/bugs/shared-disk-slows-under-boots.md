# A write can wait over 500 ms when a shared disk turns slow under a crowd of boots

**Open,** but only where many sites share a disk.

**How it showed.** One of three runs of rush-hour.toml, with seed 7103, had a wait of 500.2 ms while its desktops booted. The lab's own sync of one block took 302 ms at that instant.

**Cause,** as far as that shows it. Each node [admits one boot at a time](../crowd-of-creates.md), but 15 nodes share the lab's disk, and that disk's rate falls to a third without warning.
Desktops that already run then each wait for all the others' bytes. Nothing takes a boot back.

**What has been done.** Nodes also ran more than one such desktop each. They now [wait for bursts to end, and sit out after slow ones](../crowd-of-creates.md#more-slack-one-writing-desktop-a-node-and-fewer-after-slow-writes).
Three new seeds then had no violation, with longest waits of 310, 243 and 395 ms. `TestNodesThatShareADiskDoNotPileBootsUpWhenItTurnsSlow` holds that, and had a wait of 792 ms without it.

**What was left then.** Every idle node boots its first desktop at once, so a disk that takes over 33 ms for 4 MiB makes 15 of them wait over 500 ms. On a disk that slow, boots also outlast the nodes' patience.
The model had 36 ms. Its longest wait fell from 1,620 to 1,080 ms.
One run of northlake.toml since then had 703 violations, on a disk that took up to 1.7 s to sync a block. It has not been traced. [Later runs](../costs-of-version-5.md#the-whole-city) had 260, 0 and 1.
Three runs of rush-hour.toml at 7b69b9c3 had 36, 3 and 3, and ten of its boots alone had none. [Each wait was set beside the disk's load](../rush-with-the-core.md#whose-the-disk-waits-are).

**Hosts now [take turns](../boots-take-turns.md),** so a slow disk has one booting desktop for each site and not for each node. The model's 15 nodes, as five sites of three, wait 180 ms where they waited 1,080.

**What is left.** Sites know nothing of each other's boots. So 15 sites on a disk that takes 36 ms for 4 MiB still make a write wait 540 ms. Only a lab has such a disk.
Spreading each site's first boot by chance would delay every lone boot, and sitting out after slow ones gained nothing.

**Tests.** `TestACrowdOfBootsOnASharedDiskThatTurnsSlow` in `internal/base/pace` holds the cure, and `TestManySitesThatShareASlowDiskBootTogether` shows what is left. So does the first model, whose 15 nodes share no desktop and wait 1,116 ms: `TestACrowdOfBootsOnUnrelatedNodesWhoseSharedDiskTurnsSlow`.
