/*
 * A site that goes on with no lease from the others (R14 of docs/dev/ownership.md). sitelease_test.go lists the searches.
 *
 * The holder runs a desktop, and the grantor has its standby. They may be out of touch for ever. The holder's power may fail and return at any time.
 * Operators give three words, each only at a moment at which it is true: that no disk was put back, that the holder has not been declared lost,
 * and that it is off. Nobody promises anything about the future.
 *
 * Flags
 *   LIE    lets an operator say that the holder has not been declared lost though it has
 *   BREAK  removes one rule; sitelease_test.go names each
 *
 * Abstractions
 *   Sites   Each is one node, and a grant comes at once. sitelease.pml has majorities and late messages.
 *   Clocks  They tick together, and every time is what is left of it.
 */
#ifndef BREAK
#define BREAK 0
#endif

#ifndef LIE
#define LIE 0
#endif

#define LEASE 3

bit on = 1;          /* the holder has power */
bit held;            /* it has restarted, and may have been restored (N5) */
byte lease, waiver;  /* in its memory */
byte wait;           /* the grantor: until it may recover */
bit lost, recovered;

#define RUNS        (on && !held && (lease > 0 || waiver > 0))
#define CLAIM(c, p) assert(c && (p))
#define STEP(guard, action) :: d_step { (guard) -> action; CLAIM(1, !(recovered && RUNS)) }
#define TICK(t)     t = (t > 0 -> t - 1 : 0)

active proctype world() {
end:
  do
  STEP(true, TICK(lease); TICK(wait); waiver = (waiver > 0 && BREAK != 2 -> waiver - 1 : waiver))
  /* R11 */ STEP(on && !lost, lease = LEASE; wait = LEASE; held = 0)
  STEP(on, on = 0; lease = 0; waiver = (BREAK == 3 -> waiver : 0))
  STEP(!on, on = 1; held = 1)
  /* N5: no disk was put back */
  STEP(on && held, held = 0; waiver = (BREAK == 1 -> LEASE : waiver))
  /* R14: it has not been declared lost */
  STEP(on && (!lost || LIE), waiver = LEASE + (BREAK == 5))
  /* X5 and R11 */
  STEP(!lost, lost = 1; wait = (BREAK == 4 -> wait : LEASE))
  /* R12: it is off */
  STEP(lost && !on, wait = 0)
  /* R3 */
  STEP(lost && wait == 0, recovered = 1)
  od
}
