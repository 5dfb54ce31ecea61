/*
 * A cutover whose destination is declared lost (R6 of docs/dev/ownership.md). recovery_test.go lists the searches.
 *
 * Site 0 has paused the desktop and released it to site 1, and hears no verdict. The desktop may or may not have arrived,
 * and may go on among sites 1 to 3. Site 1 is lost, and site 2 may be too. Any site may be silent for any time.
 *
 * Flags
 *   BREAK  removes one rule; recovery_test.go names each
 *
 * Abstractions
 *   Ledger   Atomic. Each site hears of each loss in its own time.
 *   Move     Its cutover is one step at the source, and its verdict a later one at the destination.
 *            A site opens no cutover from one that it has lost.
 */
#ifndef BREAK
#define BREAK 0
#endif

#define NOBODY 7
#define MOVES  3

byte owner = NOBODY;         /* the site, other than 0, that has the desktop */
byte from = NOBODY;          /* the source, while the owner's attempt is open */
byte moves;
bit had[4];                  /* the site has recorded a later epoch than that of site 0's attempt */
byte off;                    /* the sites that have ended, a bit for each */
byte lost[4];                /* those that each has lost */
byte answered;               /* those that have told site 0 that they never had it */
byte copies, listed;         /* those that have been given a standby since, and those of them that have said so */
bit released = 1, resumed, gaveUp;

#define BIT(i)        (1 << i)
#define ON(i)         (!(off & BIT(i)))
#define RUNS          (owner != NOBODY && ON(owner))
#define CLAIM(c, p)   assert(c && (p))
#define STEP(guard, action) :: d_step { (guard) -> action; CLAIM(1, !(resumed && (RUNS || (copies & ~(listed | lost[0]))))) }

#define MOVE(i, j) \
  STEP(owner == i && from == NOBODY && ON(i) && ON(j) && !(lost[j] & BIT(i)) && moves < MOVES, moves++; owner = j; from = i)

/* It may have been on its way when its source ended. */
#define LATE(i, j) \
  STEP(owner == i && from == NOBODY && !ON(i) && ON(j) && !(lost[j] & BIT(i)) && moves < MOVES, moves = MOVES; owner = j; from = i)

#define LOSE(i, j) \
  STEP(ON(i) && !ON(j) && !(lost[i] & BIT(j)), lost[i] = lost[i] | BIT(j); answered = (i == 0 && BREAK != 5 -> 0 : answered))

#define SHOWS(i)   (BREAK == 2 -> (owner == i && from == NOBODY) : had[i])
#define SETTLED(i) (!(owner == i && from != NOBODY && (lost[i] & BIT(from))) || BREAK == 3)

#define SITE(i) \
  STEP(owner == i && from != NOBODY && ON(i), from = NOBODY; had[i] = 1) \
  STEP(ON(i) && lost[0] && SHOWS(i) && !resumed, gaveUp = 1) \
  STEP(ON(i) && lost[0] && !SHOWS(i) && (lost[i] == lost[0] || BREAK == 4) && SETTLED(i), answered = answered | BIT(i); \
       listed = listed | (BREAK == 6 -> 0 : copies & BIT(i))) \
  STEP(RUNS && owner != i && from == NOBODY && ON(i), copies = copies | BIT(i))

active proctype world() {
end:
  do
  STEP(released && ON(1), released = 0; owner = 1)
  MOVE(1, 2) MOVE(1, 3) MOVE(2, 1) MOVE(2, 3) MOVE(3, 1) MOVE(3, 2)
  LATE(1, 2) LATE(1, 3) LATE(2, 3)
  STEP(ON(1), off = off | BIT(1))
  STEP(ON(2), off = off | BIT(2))
  LOSE(0, 1) LOSE(0, 2) LOSE(2, 1) LOSE(3, 1) LOSE(3, 2)
  SITE(2)
  SITE(3)
  STEP((lost[0] & BIT(1)) && !gaveUp && ((answered | lost[0]) == 14 || BREAK == 1), resumed = 1)
  od
}
