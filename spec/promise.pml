/*
 * How long a waiver may be, while each site's setting changes by itself (R14 of docs/dev/ownership.md). length_test.go lists the searches.
 *
 * waiver.pml takes a waiver to be no longer than the grantor waits. This shows that it is not.
 * A grant promises a wait of its length, and the holder's ledger records that. The grantor's figure falls only once the holder has confirmed a shorter promise.
 * Messages may be late or lost, leaders come and go at both ends, and the grantor's ledger may be restored from a backup.
 *
 * Flags
 *   BREAK  removes one rule; length_test.go names each
 *
 * Abstractions
 *   Waiver  It may be given at any moment, so the claim is that the recorded promise is never longer than the wait.
 *   Nonces  A message says only whether it has the grantor's present one.
 *   Clocks  They tick together. Each time is kept as what has passed since, or as what is left.
 */
#ifndef BREAK
#define BREAK 0
#endif

#define MOST 2

/* the grantor, as in length.pml */
byte length = 1, longest, bounding, calm;
byte savedLength = 1, savedLongest;
byte floor, recall;
bit unrecorded;            /* the ledger has yet to get the figure from beside the keys */
bit confirmed;

/* two grants on their way, each with what is left of it */
byte grant[2], left[2];
bit asks[2];               /* for a confirmation */

/* the holder */
byte own = 1;              /* its setting */
byte noting;               /* the promise that its leader has proposed */
bit confirming, echo;
byte promised;             /* in its ledger */

#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define DOWN(x) x = (x > 0 -> x - 1 : 0)
#define OUTSTANDING MAX(longest, (recall > 0 || unrecorded && BREAK != 5 -> floor : 0))
#define WAIT MAX(OUTSTANDING, length)
#define GRANT MIN(MIN(length, longest), (bounding > 0 -> bounding : MOST))
#define OUTLASTED (length < longest && calm > WAIT)
#define WAIVER (BREAK == 1 -> own : MIN(own, promised))
#define FORGET confirmed = 0; asks[0] = asks[0] && BREAK == 4; asks[1] = asks[1] && BREAK == 4; confirming = confirming && BREAK == 4; echo = echo && BREAK == 4

#define CLAIM(c, p) assert(c && (p))
#define STEP(guard, action) :: d_step { (guard) -> action; CLAIM(1, WAIVER <= WAIT) }
#define SET(to) STEP(to != length, calm = (to < length -> 0 : calm); length = to; FORGET) STEP(true, own = to)
#define MAIL(i) \
  STEP(GRANT > 0, grant[i] = GRANT; left[i] = GRANT; asks[i] = OUTLASTED) \
  STEP(noting == 0 && grant[i] > 0 && (left[i] > 0 || BREAK == 3), noting = grant[i]; confirming = asks[i])

active proctype world() {
end:
  do
  STEP(true, DOWN(left[0]); DOWN(left[1]); DOWN(recall); calm = MIN(calm + 1, MOST + 1))
  SET(1) SET(MOST)
  MAIL(0) MAIL(1)
  STEP(noting > 0, promised = noting; echo = echo || confirming; noting = 0; confirming = 0)
  STEP(echo, confirmed = 1)
  STEP(bounding == 0 && (length > longest || OUTLASTED && (confirmed || BREAK == 2)), bounding = length)
  STEP(bounding > 0, longest = bounding; bounding = 0; FORGET)
  /* after which a proposal to replace the earlier figure is refused */
  STEP(unrecorded, bounding = (floor > longest && BREAK != 6 -> 0 : bounding); longest = MAX(longest, floor); unrecorded = 0)
  /* elections, after which the last leader's proposal is refused */
  STEP(true, calm = 0; bounding = 0; FORGET)
  STEP(true, noting = 0; confirming = 0)
  STEP(true, savedLength = length; savedLongest = longest)
  STEP(true, floor = OUTSTANDING; recall = floor; unrecorded = 1; length = savedLength; longest = savedLongest; calm = 0; bounding = 0; FORGET)
  od
}
