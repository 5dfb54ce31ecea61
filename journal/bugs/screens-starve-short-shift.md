# Screens starve a backlog of moves

**Open. Found by** a tester of release 6, in the simulator.

**How it shows.** A cut ends before a shift of three hours, and leaves 80 minutes of moves. Waiting users' screens take half of the link, their desktops keep changing, and 14 of 64 go home before their desktops come.

**Cause.** `newShare` in policy/share.go keeps only half for moves, however long their queue. The simulator adds to it, since it never sizes a waiting move again. With that mended, 7 never come.

**Tried.** The tester left screens an eighth while moves are over 15 minutes behind. All then came, and the median move fell from 72 to 51 minutes, but screens got a quarter as much. It is not merged, since other workloads have not been run with it.

**Test.** `TestABacklogClearsWithinAShiftThoughItsUsersWatchScreens`, which stops showing it with that change.
