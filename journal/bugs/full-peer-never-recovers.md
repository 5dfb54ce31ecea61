# A peer that writes have filled stays full after they are trimmed

This is open.

**Found by** a tester of the core.

**How it shows.** One node of three has less room than the others. A desktop on another writes until that disk is full, and trims it all. The others get their room back. The peer had none 90 s later, and the desktop stayed on two replicas.

**Cause.** Writes go on while any one peer has room. The full replica repeats its failed writes for ever, with the trims queued behind them, and does not compact while it has an error.

**What a fix needs.** None has been tried. A peer must stop taking writes at its floor, or give its copy up while two others are in step, and then catch up by the hash tree.

**Test.** `TestAPeerThatWritesHaveFilledCatchesUpOnceTheyAreTrimmed`, in the simulation.
