# A wrong guess fills an office's uplink

**Open. Found by** a tester of release 6, in the simulator.

**How it shows.** Desktops go ahead to the usual office, and a few users turn up at another that has no standby. Those whole desktops hold the office's uplink for two hours, so 23 other people go home late. 89.1% of trips are on time, against 99.3% without moving ahead.

**Cause.** `Routine.advance` does not weigh what a wrong guess to a third site costs. A move that undoes a guess then goes before all copies, whatever its size.

**Tried.** Dropping that precedence made it worse, at 81.6%. Nobody has tried to hold such a desktop back, or to fetch its bulk from the standby that it left at home.

**Test.** `TestMovingAheadOnAWrongGuessCostsAtMostTwoPoints`.
