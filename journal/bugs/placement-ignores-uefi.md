# Placement ignored a missing swtpm or firmware

**Found by** [a trial](../guests-and-snapshots-in-use.md). With one node of three lacking `swtpm`, a creation that reached it was refused, and a failover to it took over 10 s longer.

**Cause.** A node said only which kinds of guest it cannot run, and UEFI is in a guest's arguments.

**Fix.** It may also name a kind and a key, here `qemu firmware`. The ledger looks for that key among the arguments' lines, and still knows nothing of what it means. A new field of `Spec` was turned down, since every place that builds or changes one would have had to keep it true.

**Tests.** `TestOnlyTheGuestsThatNeedWhatANodeLacksAreKeptOffIt` and `TestANodeWithNoTPMReportsTheKeyThatOnlyAUEFIGuestHas`.
