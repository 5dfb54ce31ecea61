/*
 * Among three sites, one is the only witness while the other is silent (rule W5 of docs/dev/ownership.md). review_test.go lists the searches.
 *
 * A desktop begins at site 0, which keeps one backup and restarts once. It may take either other site for silent at any time, rightly or not.
 *
 * Flags
 *   LOSE   1 lets site 1 be declared lost and then fenced, after which it need confirm no serial. It is left on.
 *          The claim fails only if it comes back after that, and answers a backup that nobody has announced, which the guarantees exclude (BREAK 6).
 *   BREAK  removes one rule; review_test.go names each
 *
 * Abstractions
 *   Serial  Only its count. witness.pml has stamps, second restores, and witnesses that are restored.
 *   Move    As in witness.pml.
 */
#ifndef BREAK
#define BREAK 0
#endif

#ifndef LOSE
#define LOSE 0
#endif

#define SERIALS 4

typedef Ledger {
  bit owns;
  byte to, waits;            /* the destination of its open attempt, and the count for which that waits */
  byte witness, rightful;    /* site 1 or 2, or none */
  byte highest;
  bit pending, fresh         /* that serial is; and it was issued since the rightful witness last changed */
}

Ledger live, backup;
byte kept[3];
byte at;                     /* the site of the real desktop */
bit restarted, announced;
bit lost, fenced;            /* site 1 */

#define CLAIM(c, p) assert(c && (p))
#define COPY(a, b)  a.owns = b.owns; a.to = b.to; a.waits = b.waits; a.witness = b.witness; a.rightful = b.rightful; a.highest = b.highest; a.pending = b.pending; a.fresh = b.fresh
#define JUROR       (live.witness -> live.witness : live.rightful)
#define TAKES(w)    live.rightful = w; live.fresh = (BREAK == 3); live.witness = (BREAK == 2 -> w : live.witness)
#define VOID        (JUROR == 1 && (fenced || BREAK == 5 && lost))
#define ANSWERS(i)  (i != 1 || !fenced || BREAK == 6)
#define TRUSTED(i)  !announced && ANSWERS(i) && (BREAK == 1 || live.witness == i && (live.rightful == i || BREAK == 4))

#define SITE(i) \
  :: d_step { !restarted && live.rightful != i && !lost -> TAKES(i) } \
  :: d_step { !restarted && live.pending && JUROR == i && !(i == 1 && lost) -> kept[i] = live.highest } \
  :: d_step { !restarted && live.owns && live.to == 0 -> live.to = i; live.waits = (live.witness -> live.highest + 1 : 0) } \
  /* only this site answers the review */ \
  :: d_step { restarted && TRUSTED(i) && kept[i] <= live.highest && (live.to == 0 || live.to == i) -> CLAIM(8, !live.owns || at == 0 || at == i) }

active proctype world() {
  live.owns = 1; backup.owns = 1;
end:
  do
  SITE(1) SITE(2)
  :: d_step { !restarted && live.rightful != 0 -> TAKES(0) }
  :: d_step { !restarted && !live.pending && live.highest < SERIALS -> live.highest++; live.pending = 1; live.fresh = 1 }
  :: d_step { !restarted && live.pending && (JUROR == 0 || VOID || kept[JUROR] == live.highest) -> live.pending = 0;
       if
       :: live.witness && !live.fresh
       :: else -> live.waits = (live.rightful && (live.waits > live.highest || live.witness != live.rightful) -> live.waits : 0); live.witness = live.rightful
       fi }
  :: d_step { !restarted && live.to != 0 && live.waits == 0 -> at = live.to; live.owns = 0; live.to = 0 }
  :: d_step { LOSE && !restarted && !lost -> lost = 1; TAKES(0) }
  :: d_step { lost && !restarted -> fenced = 1 }
  :: d_step { LOSE && !restarted -> announced = 1 }
  :: d_step { !restarted -> COPY(backup, live) }
  :: d_step { !restarted -> restarted = 1; COPY(live, backup) }
  od
}
