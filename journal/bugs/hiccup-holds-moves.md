# A daemon with a short stop every few seconds held moves for good

**Found by** a tester.

**How it showed.** A daemon stood still for 0.3 s in every 8 s. A move that was placed on it never arrived, and it could not be drained.

**Cause.** Rule M9 kept it out of attempts for twice the time between its stops, so with any period under 10 s it was never steady.

**Fix.** Stops that are 3 s or more apart leave room for a pause. The daemon is then unsteady only for a second after a stop, and within a second of when the next is due.

**Cost.** A stop that comes well before it is due can fall in a freeze, like a first one. A daemon that stops more often than every 3 s still holds its moves, which say why.

**Test.** `TestAHostThatStandsStillNowAndThenMovesBetweenItsStops` in the simulation.
