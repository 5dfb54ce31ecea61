/*
 * A lease whose length changes while leases run (R11 of docs/dev/ownership.md). length_test.go lists the searches.
 *
 * sitelease.pml takes a grantor to know the longest lease that it has granted. This shows that it does.
 * The setting may change at any time, leaders come and go, and the ledger may be restored from a backup.
 *
 * Flags
 *   BREAK  removes one rule; length_test.go names each
 *
 * Abstractions
 *   Nodes   They all note the ledger's figure beside their keys as it changes, and no restore touches that.
 *   Clocks  They tick together. Each time is kept as what has passed since, or as what is left.
 */
#ifndef BREAK
#define BREAK 0
#endif

#define MOST 3

byte length = 1, longest;  /* the ledger's setting, and its figure */
byte savedLength = 1, savedLongest;
byte bounding;             /* the figure that the leader has proposed, or zero */
byte calm;                 /* since its election, or the last shortening */
byte noted;                /* beside the keys */
byte floor, recall;        /* what the daemons found there, and for how long that still counts */
byte held;                 /* what is left of the holder's lease */

#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define DOWN(x) x = (x > 0 -> x - 1 : 0)
#define OUTSTANDING MAX(longest, (recall > 0 -> floor : 0))
#define WAIT MAX(OUTSTANDING, length)
#define GRANT (BREAK == 1 -> length : MIN(MIN(length, longest), (bounding > 0 && BREAK != 3 -> bounding : MOST)))

#define CLAIM(c, p) assert(c && (p))
#define STEP(guard, action) :: d_step { (guard) -> action; noted = OUTSTANDING; CLAIM(1, held <= WAIT) }
#define SET(to) STEP(true, calm = (to < length && BREAK != 2 -> 0 : calm); length = to)

active proctype world() {
end:
  do
  STEP(true, DOWN(held); DOWN(recall); calm = MIN(calm + 1, MOST + 1))
  SET(1) SET(2) SET(MOST)
  STEP(true, held = MAX(held, GRANT))
  STEP(bounding == 0 && (length > longest || length < longest && calm > WAIT), bounding = length)
  STEP(bounding > 0, longest = bounding; bounding = 0)
  /* an election, after which the last leader's proposal is refused */
  STEP(true, calm = 0; bounding = 0)
  STEP(true, savedLength = length; savedLongest = longest)
  STEP(true, length = savedLength; longest = savedLongest; calm = 0; bounding = 0; floor = (BREAK == 4 -> 0 : noted); recall = floor)
  od
}
