/*
 * The lease between sites (R10 and R11 of docs/dev/ownership.md). sitelease_test.go lists the searches.
 *
 * Site 0 runs a desktop, and need never hear that it is lost. Site 1 has the standby. There are four sites,
 * and any message may be lost or late. Site 0 is declared lost, and site 3 may be too, which then goes on granting leases. sides.pml has further losses.
 * Site 2 may be restored from before the loss. No witnesses or operator vouch for it then. It may also be switched off.
 * Site 1 grants and waits out shorter leases than the others, as one that has yet to be upgraded does.
 * An operator may switch site 0 off and say so, which ends every wait. It may be switched on again.
 *
 * Flags
 *   LIE    1 lets the operator say so while site 0 is on. 2 does too, and claims only that it stops at the first contact (R4)
 *   BREAK  removes one rule; sitelease_test.go names each
 *
 * Abstractions
 *   Ledger  Atomic, so that a leader's read barrier is one step. Each site records the loss in its own time.
 *   Clocks  They tick together, and every time is what is left of it. The nodes of site 0 are one.
 */
#ifndef BREAK
#define BREAK 0
#endif

#ifndef LIE
#define LIE 0
#endif

#define LEASE 2
#define LENGTH(i) (i == 1 -> LEASE - 1 : LEASE)

byte asked;                  /* site 0: what a lease would have left that counts from its latest question */
byte held[4];                /* site 0: its lease from each site */
bit answer[4];               /* message: a grant for that question */
byte wait[4];                /* each leader: of the last lease that its site may have granted */
bit knows[4], ended[4];      /* each ledger: site 0 is lost, and its lease has run out */
bit lost[4];                 /* site 1 has lost these too */
bit unheard[4];              /* a restored ledger: most sites have yet to answer its review */
bit off;                     /* an operator has switched site 2 off, and said so */
byte word;                   /* site 1: what is left of one of its leases since then */
bit said;                    /* an operator has said that site 0 is off */
bit heard;                   /* site 0 has heard of its loss */
bit recovered;

#define HOLDS(i)    (held[i] > 0)
#define ENOUGH      (BREAK == 1 -> 1 : 2)
#define RUNS        ((HOLDS(1) || HOLDS(2) + HOLDS(3) >= ENOUGH || BREAK == 2) && (!heard || BREAK == 14))
#define SYNCED(i)   (ended[i] || lost[i] || BREAK == 3 || BREAK == 12 && knows[i] && wait[i] < LEASE)
#define CLAIM(c, p) assert(c && (p))
#define STEP(guard, action) :: d_step { (guard) -> action; CLAIM(1, LIE == 2 || !(recovered && RUNS)); CLAIM(2, !(heard && RUNS)) }
#define TICK(t)     t = (t > 0 -> t - 1 : 0)

#define SITE(i) \
  /* R11 */ STEP((!knows[i] || BREAK == 4) && !unheard[i] && !(i == 2 && off), answer[i] = 1; wait[i] = LENGTH(i)) \
  /* R10 */ STEP(answer[i], answer[i] = 0; held[i] = (BREAK == 5 -> LENGTH(i) : (asked > 0 -> asked + (BREAK == 11 -> LEASE : LENGTH(i)) - LEASE : 0))) \
  /* an election */ \
            STEP(true, wait[i] = (BREAK == 6 -> 0 : LENGTH(i))) \
  /* X5 */  STEP(!knows[i], knows[i] = 1) \
  /* R11 */ STEP(knows[i] && (wait[i] == 0 || said || BREAK == 7), ended[i] = 1) \
  /* R4 */  STEP(knows[i], heard = 1)

active proctype world() {
end:
  do
  STEP(true, TICK(asked); TICK(held[1]); TICK(held[2]); TICK(held[3]); TICK(wait[1]); TICK(wait[2]); TICK(wait[3]); TICK(word))
  STEP(true, asked = LEASE; answer[1] = 0; answer[2] = 0; answer[3] = 0)
  /* the whole of site 0 starts again */
  STEP(true, asked = 0; held[1] = (BREAK == 8 -> LEASE : 0); held[2] = 0; held[3] = 0)
  /* R12: it is off until every site has the loss. Its leases end with its power (kept.pml) */
  STEP(!LIE && knows[1] && knows[2] && knows[3], said = 1; asked = 0; held[1] = (BREAK == 13 -> held[1] : 0); held[2] = 0; held[3] = 0)
  STEP(LIE, said = 1)
  SITE(1)
  SITE(2)
  SITE(3)
  STEP(true, knows[2] = 0; ended[2] = 0; wait[2] = LEASE; unheard[2] = (BREAK != 9))
  /* N4: only a site that agrees on which there are can answer */
  STEP(knows[1] == knows[2] && knows[3] == knows[2], unheard[2] = 0)
  STEP(true, lost[3] = 1)
  STEP(!off, off = 1; word = LENGTH(1))
  /* R12: it would be one lost site too many, whatever is said of it */
  STEP(off && word == 0 && BREAK == 10, lost[2] = 1)
  /* R3 */
  STEP(ended[1] && SYNCED(2) && SYNCED(3), recovered = 1)
  od
}
