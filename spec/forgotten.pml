/*
 * A cutover that its destination's ledger may forget (M3, S3 and S5 of docs/dev/ownership.md). putback_test.go lists the searches.
 *
 * The source has opened an attempt. The destination's ledger may go back to before it, at any moment,
 * and the desktop may by then have run there, and gone on to a third site. The source's host may die.
 *
 * Flags
 *   BREAK  removes one rule; putback_test.go names each
 *
 * Abstractions
 *   Verdict  cutover.pml shows that a ledger which has the attempt gives the right one.
 *   Canvass  One step, which doubt.pml takes apart.
 *   Message  An answer may be of any age. No request to open the attempt outlasts a restore.
 */
#ifndef BREAK
#define BREAK 0
#endif

mtype = { NONE, OPEN, MOVED, STAYED, UNKNOWN };

mtype source = OPEN, destination = NONE, answer = NONE;
bit accepted, forgotten, leave;        /* in the source's ledger */
bit prepared, released, restored;
bit ran, wentOn;                       /* at the destination, and to the third site */

#define FOUND       (wentOn || destination == MOVED)
#define CLAIM(c, p) assert(c && (p))
#define STEP(guard, action) :: d_step { (guard) -> action; \
  CLAIM(1, !(source == STAYED && wentOn && leave)); \
  CLAIM(3, !(source == STAYED && ran && !leave)); \
  CLAIM(5, !forgotten || restored) }

active proctype world() {
end:
  do
  STEP(destination == NONE && !prepared, destination = OPEN; prepared = 1)
  STEP(source == OPEN && prepared, accepted = 1)
  STEP(source == OPEN && prepared && (accepted || BREAK == 1), released = 1)
  STEP(destination == OPEN && released, destination = MOVED; ran = 1)
  STEP(destination == OPEN, destination = (BREAK == 2 -> UNKNOWN : STAYED))
  STEP(destination == MOVED, wentOn = 1)
  STEP(true, destination = NONE; restored = 1)
  STEP(destination == NONE, destination = (BREAK == 3 -> STAYED : UNKNOWN))
  STEP(destination != NONE && destination != OPEN, answer = destination)
  STEP(source == OPEN && (answer == MOVED || answer == STAYED), source = answer)
  STEP(source == OPEN && answer == UNKNOWN && !accepted, source = STAYED)
  STEP(source == OPEN && answer == UNKNOWN && (accepted || BREAK == 4), forgotten = 1)
  STEP(source == OPEN && forgotten, leave = 1)
  STEP(source == OPEN && forgotten && FOUND, source = MOVED)
  STEP(source == OPEN && leave && (!FOUND && destination != OPEN || BREAK == 5), source = STAYED)
  od
}
