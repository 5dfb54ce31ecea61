/*
 * Two sites that have one desktop after restores (N6 of docs/dev/ownership.md). review_test.go lists the searches.
 *
 * Site 0 has just been put back, and holds its copy. Site 1 may be using its own, and may restart.
 *
 * Flags
 *   BREAK  removes one rule; review_test.go names each
 *
 * Abstractions
 *   Disk     A copy either has writes that the other lacks, or has none. Its epoch is later or earlier, whatever it has.
 *   Answer   It is read in one step, and acted on in a later one. A restart drops the answers that its site waits for.
 *   Choice   A restart keeps it. The ledger drops it, so two opposite choices and a restart within one message's delay could set both disks aside.
 */
#ifndef BREAK
#define BREAK 0
#endif

bit has[2] = 1, held[2], runs[2];
bit unique[2];             /* it has writes that the other lacks */
bit later;                 /* the site whose epoch is the later */
bit chosen[2], wanted[2];  /* by its ledger; and by an operator, since the restore */
bit asked[2];              /* its site has asked an operator */
bit heard[2];              /* that the other was chosen */

#define CLAIM(c, p)         assert(c && (p))
#define STEP(guard, action) :: d_step { (guard) -> action; CLAIM(1, !(runs[0] && runs[1])); CLAIM(5, has[0] || has[1]) }
#define GIVE_WAY(i, o)      CLAIM(3, !unique[i] || wanted[o]); has[i] = 0

#define SITE(i, o) \
  STEP(has[i] && !held[i], runs[i] = 1; unique[i] = 1) \
  STEP(runs[i] && (held[i] || !has[i]), runs[i] = 0) /* its lease ends */ \
  STEP(has[i] && !runs[i], held[i] = 1; heard[i] = 0) \
  STEP(has[i] && (has[o] || BREAK == 2) && held[i] && (!unique[i] || BREAK == 1) && (later == o || BREAK == 2) && (!asked[i] || BREAK == 7), GIVE_WAY(i, o)) \
  STEP(has[i] && has[o], asked[i] = 1) \
  STEP(has[i] && asked[i], chosen[i] = 1; wanted[i] = 1) \
  STEP(has[o] && chosen[o], heard[i] = 1) \
  STEP(has[i] && heard[i] && (!chosen[i] || o < i || BREAK == 3), GIVE_WAY(i, o)) \
  STEP(has[i] && !has[o] && (!runs[o] || BREAK == 4), held[i] = 0)

active proctype world() {
  held[0] = 1;
  if :: unique[0] = 1 :: skip fi;
  if :: unique[1] = 1 :: skip fi;
  if :: later = 1 :: skip fi;
  if :: BREAK == 5 -> chosen[0] = 1 :: BREAK == 6 -> held[0] = 0 :: skip fi;
end:
  do
  SITE(0, 1)
  SITE(1, 0)
  od
}
