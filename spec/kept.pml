/*
 * The leases that a daemon leaves in run_dir for the next (R10 and R12 of docs/dev/ownership.md). sitelease_test.go lists the searches.
 *
 * sitelease.pml takes a site's leases to run down all the time, and to end with its power. This shows that the file changes neither.
 * The holder's daemon may restart and its machine reboot at any time. A snapshot of the file may be put back at any time, in any boot.
 * The machine may be loaded from a snapshot of its memory, with its clock, which its hypervisor then says (D9).
 *
 * Flags
 *   BREAK  removes one rule; sitelease_test.go names each
 *
 * Abstractions
 *   Sites   One node holds the lease of one grantor, whose answer comes at once.
 *   Clocks  They tick together. The holder's starts again at each boot.
 */
#ifndef BREAK
#define BREAK 0
#endif

#define LEASE 2
#define TICKS 4
#define LIVES 3

typedef File { byte holder; byte until; byte left };

byte clock;        /* the holder's */
byte until;        /* its daemon's lease, on that clock */
byte life = 1;     /* its incarnation (X2) */
File file, copy;   /* in run_dir, and in a snapshot */
byte wait;         /* the grantor: what is left of its last lease */
bit lost, off;     /* the holder is declared lost, and has been switched off since */

#define CLAIM(c, p) assert(c && (p))
#define STEP(guard, action) :: d_step { (guard) -> action; CLAIM(1, !(lost && (wait == 0 || off) && until > clock)) }
#define COPY(to, from) to.holder = from.holder; to.until = from.until; to.left = from.left
#define KEPT (BREAK == 2 -> clock + file.left : file.until)

active proctype world() {
end:
  do
  STEP(clock < TICKS, clock++; wait = (wait > 0 -> wait - 1 : 0))
  /* R11 */ STEP(!lost, until = clock + LEASE; wait = LEASE)
  /* X5 */  STEP(true, lost = 1)
  /* R10 */ STEP(until > clock, file.holder = life; file.until = until; file.left = until - clock)
  /* R10 */ STEP((file.holder == life || BREAK == 1) && KEPT > until, until = KEPT)
  /* the daemon restarts */
  STEP(true, until = 0)
  /* the machine does, and an operator may say that it was off (R12) */
  STEP(life < LIVES, life++; clock = 0; until = 0; off = lost)
  /* D9: it is loaded from a snapshot in which no daemon ran */
  STEP(life < LIVES, life = life + (BREAK != 3); clock = 0; until = 0; off = lost; COPY(file, copy))
  STEP(true, COPY(copy, file))
  STEP(true, COPY(file, copy))
  od
}
