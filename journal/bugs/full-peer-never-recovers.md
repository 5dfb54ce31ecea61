# A peer that writes have filled stays full after they are trimmed

**Found by** a tester of the core.

**How it shows.** One node of three has less room than the others. A desktop on another writes until that disk is full, and trims it all. The others get their room back. The peer had none 90 s later, and the desktop stayed on two replicas.

**Cause.** Writes go on while any one peer has room. The full replica repeats its failed writes for ever, with the trims queued behind them, and does not compact while it has an error.

**Fix.** A peer at its floor falls behind, while the other two replicas are listed, well and have room, and no cutover is open. It counts what it appends between two measurements of its disk. In each catch-up it takes only the blocks that free space, and never the position. So it keeps room to compact, and comes into step once the disk fits, or as soon as it is needed.

**Rejected.** Giving the copy up would have every desktop copied again when something else fills a disk for a minute. Unlisting it would leave a failover with no quorum.

**Cost.** While the disk does not fit, the host sends the difference again, for at most a tenth of the time or once in five minutes. Such a desktop has two current replicas from the floor on, and not only once the disk is full.

**Test.** `TestAPeerThatWritesHaveFilledCatchesUpOnceTheyAreTrimmed` and `TestAPeerThatFallsBehindAtItsFloorCatchesUpOnceItIsNeeded`, in the simulation.

**Still open.** A peer whose disk other files have filled to the last byte cannot append a trim, or compact. It would need a reserve of its own, which whatever fills the disk could take as soon as it was released. That has not been tried. `TestAPeerThatOtherFilesHaveFilledTakesTrims` shows it.
