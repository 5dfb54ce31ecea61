/*
 * Which site may say what was revoked, after restores (N11 of docs/dev/ownership.md). gaps_test.go lists the searches.
 *
 * One token is revoked at some moment, and every site hears. Any site may be backed up at any time, restored from that backup
 * as often as RESTORES allows, or restarted. Each restore is announced. An operator may end a suspended token.
 *
 * Flags
 *   SITES, RESTORES
 *   BREAK  removes one rule; gaps_test.go names each
 *
 * Abstractions
 *   Ledger  Atomic, and so is an answer. review.pml has what a site does until it has all the answers.
 */
#ifndef BREAK
#define BREAK 0
#endif

#ifndef SITES
#define SITES 2
#endif

#ifndef RESTORES
#define RESTORES 4
#endif

typedef Site {
  bit ended, suspended;   /* the token */
  byte gap, open;         /* restores, by their numbers */
  byte known[SITES], heard[SITES];
  bit awaited[SITES]
};

Site site[SITES], backup[SITES];
byte restores;
bit revoked;
hidden byte k;

#define OPENS(i)    (!site[i].ended && !site[i].suspended && !site[i].open)
#define CLAIM(c, p) assert(c && (p))
#define STEP(guard, action) :: d_step { (guard) -> action; CLAIM(1, !(revoked && (OPENS(0) || OPENS(1) || OPENS(SITES - 1)))) }
#define ALL(action) for (k : 0 .. SITES - 1) { action }
#define COPY(to, from) to.ended = from.ended; to.suspended = from.suspended; to.gap = from.gap; ALL(to.known[k] = from.known[k])
#define REVIEW(i)   ALL(site[i].awaited[k] = (k != i))
#define AWAITS(i)   (site[i].awaited[0] || site[i].awaited[1] || site[i].awaited[SITES - 1])
#define GAP(j)      (site[j].open -> site[j].open : site[j].gap)
#define SURE(j)     (!site[j].open || BREAK == 1)
#define COUNTS(i, j) (BREAK == 1 || SURE(j) && (site[j].gap == site[i].known[j] || BREAK == 2))

#define ANSWER(i, j) \
  STEP(site[i].awaited[j], site[i].awaited[j] = 0; site[i].ended = site[i].ended | site[j].ended; \
    if \
    :: !site[i].open -> site[i].known[j] = (SURE(j) -> site[j].gap : site[i].known[j]) \
    :: site[i].open && COUNTS(i, j) -> site[i].open = 0; ALL(site[i].heard[k] = 0) \
    :: else -> site[i].heard[j] = GAP(j); site[i].known[j] = (BREAK == 3 -> GAP(j) : site[i].known[j]) \
    fi)

#define SITE(i) \
  STEP(!site[i].open, COPY(backup[i], site[i])) \
  STEP(restores < RESTORES, COPY(site[i], backup[i]); restores++; site[i].open = restores; ALL(site[i].heard[k] = 0); REVIEW(i)) \
  /* a power cut */ \
  STEP(true, REVIEW(i)) \
  /* the review ends, and no answer has counted */ \
  STEP(site[i].open && !AWAITS(i), site[i].suspended = 1; site[i].gap = site[i].open; site[i].open = 0; ALL(site[i].known[k] = site[i].heard[k]; site[i].heard[k] = 0)) \
  STEP(site[i].suspended, site[i].suspended = 0; site[i].ended = 1)

active proctype world() {
end:
  do
  STEP(!revoked, revoked = 1; ALL(site[k].ended = 1))
  SITE(0) SITE(1) ANSWER(0, 1) ANSWER(1, 0)
#if SITES > 2
  SITE(2) ANSWER(0, 2) ANSWER(1, 2) ANSWER(2, 0) ANSWER(2, 1)
#endif
  od
}
