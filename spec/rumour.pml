/*
 * A restored site that is told that its desktop has left (N10 of docs/dev/ownership.md). review_test.go lists the searches.
 *
 * The desktop has moved from a to b, and a is back from before that. A third site is the registrar, has a standby, and remembers the move.
 *
 * Flags
 *   BREAK  removes one rule; review_test.go names each
 *
 * Abstractions
 *   Message  A question and its answer are one step. A grant is two, so that a recovery can come between.
 */
#ifndef BREAK
#define BREAK 0
#endif

bit held = 1, atA, atB = 1, atC;  /* a's copy is held; and who may run the desktop */
bit disowned;                     /* b has been restored too, and has said that the desktop is lost */
bit told;                         /* the registrar has heard that */
bit rumour, nowhere;              /* what a has heard: that it is at b, and that it is lost */
bit toA, toC;                     /* the registrar's grants */
bit standby = 1;                  /* the third site's, which nobody orders erased */

#define CLAIM(c, p)         assert(c && (p))
#define STEP(guard, action) :: d_step { (guard) -> action; CLAIM(1, atA + atB + atC <= 1) }
#define FREE                (told && !toA && !toC)
#define GIVE_UP             CLAIM(3, atB || toC); held = 0

active proctype world() {
end:
  do
  STEP(atB, atB = 0)
  STEP(!atB && !disowned, disowned = 1)
  /* N12: b hears that the desktop is there, and has no claim. It seeks the desktop, which ends in the step above. */
  STEP(!atB && !disowned && BREAK == 3, standby = 0; CLAIM(3, standby))
  STEP(disowned && !told, told = 1)
  STEP(!rumour, rumour = 1)
  STEP(held && rumour && (atB || BREAK == 1), GIVE_UP)
  STEP(held && rumour && disowned && !nowhere, nowhere = 1)
  STEP(held && nowhere && FREE, toA = 1)
  STEP(held && (toA || nowhere && BREAK == 2), held = 0; atA = 1)
  STEP(held && nowhere && toC, GIVE_UP)
  STEP(FREE, toC = 1)
  STEP(toC && !atC, atC = 1)
  od
}
