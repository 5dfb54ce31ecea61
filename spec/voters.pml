/*
 * When a ledger may be old (L3 and N4 of docs/dev/ownership.md). review_test.go lists the searches.
 *
 * Three voters store one entry. Any may restart on a disk that lacks it, and is then admitted by a census, which is one step.
 *
 * Flags
 *   REVIEW_AT  how many voters a census must find starting for a review to begin: 2 is N4
 */
#ifndef REVIEW_AT
#define REVIEW_AT 2
#endif

bit has[3], starting[3], committed, review;

#define CLAIM(c, p) assert(c && (p))
#define SUM(a)      (a[0] + a[1] + a[2])

#define VOTER(i) \
  :: d_step { !starting[i] && (!committed || SUM(has) > 0) -> has[i] = 1; committed = committed || SUM(has) >= 2 } \
  :: starting[i] = 1 \
  :: d_step { starting[i] = 1; has[i] = 0 } \
  :: d_step { starting[i] -> review = review || SUM(starting) >= REVIEW_AT; has[i] = SUM(has) > 0; starting[i] = 0; \
       CLAIM(1, !committed || has[i] || review) }

active proctype world() {
  do
  VOTER(0) VOTER(1) VOTER(2)
  od
}
