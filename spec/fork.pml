/*
 * Ledgers that an operator has forced (the forks of X5 in docs/dev/ownership.md). review_test.go lists the searches.
 *
 * Three nodes share a log. An operator forces it twice at most, through any node and with any survivors, some of which the order may not reach.
 *
 * Flags
 *   STEADY  1 keeps nodes 1 and 2 in touch throughout, so that only node 0 can be forced, and alone
 *   BREAK   removes one rule; review_test.go names each
 *
 * Abstractions
 *   Log   A count of entries, of which a node may not know yet that the last is committed. Raft is atomic within one fork.
 *   Fork  Its term is its index and its forcer. Which order made it is history, which no node can see.
 *   Stop  A node that may not follow stays as it is. A node forces one index once.
 */
#ifndef STEADY
#define STEADY 0
#endif
#ifndef BREAK
#define BREAK 0
#endif

#define ENTRIES 3

typedef Node {
  byte index, forcer;        /* of its fork; zero for the first log */
  byte has, known;           /* the entries that it has, and knows to be committed */
  byte order;                /* history: which order made its log */
  byte forced                /* history: one more than the index that it last forced */
}
Node n[3];
byte orders, entries;
Node sent;                   /* the latest order's log, on its way */
byte sentTo;

#define CLAIM(c, p)         assert(c && (p))
#define STEP(guard, action) :: d_step { (guard) -> action }
#define TERM(x)             (x.index * 4 + x.forcer)
#define START(x)            (x.index + 10 * (x.index != 0))
#define USED(x)             (x.known > START(x))
#define LEASED(i)           (STEADY && i != 0 && !n[i].index)
#define SIBLINGS(x, y)      (x.index == y.index)
#define OUTGROWS(x, y)      (SIBLINGS(x, y) -> USED(x) && BREAK != 4 : x.known >= y.index && BREAK != 1)
#define FOLLOWS(i, y)       (TERM(y) > TERM(n[i]) && !OUTGROWS(n[i], y) && (!LEASED(i) || BREAK == 2))

inline adopt(i, y) {
  CLAIM(3, (SIBLINGS(n[i], y) -> !USED(n[i]) : n[i].known < y.index));
  CLAIM(5, !LEASED(i));
  n[i].index = y.index; n[i].forcer = y.forcer; n[i].order = y.order; n[i].has = y.has; n[i].known = y.known
}

/* Node i forces the newest log of itself and j, which may be itself. */
#define NEWEST(i, j) (n[j].has > n[i].has -> n[j].has : n[i].has)
#define FORCE(i, j) \
  STEP(orders < 2 && !LEASED(i) && !LEASED(j) && n[i].forced != NEWEST(i, j) + 1, \
       orders++; sent.index = NEWEST(i, j) + 1; n[i].forced = sent.index; sent.forcer = (BREAK == 3 -> 0 : i); \
       sent.order = orders; sent.has = START(sent); sent.known = sent.has; sentTo = (1 << i) | (1 << j))

#define PAIR(i, j) \
  FORCE(i, j) \
  /* i leads, and commits with j */ \
  STEP(TERM(n[i]) == TERM(n[j]) && n[i].has >= n[j].has && entries < ENTRIES, \
       CLAIM(6, n[i].order == n[j].order); entries++; n[i].has++; n[j].has = n[i].has; n[j].known = n[i].known; n[i].known = n[i].has) \
  STEP(FOLLOWS(i, n[j]), adopt(i, n[j])) \
  STEP(TERM(n[j]) < TERM(n[i]) && SIBLINGS(n[i], n[j]) && USED(n[j]) && (!USED(n[i]) || BREAK == 5), adopt(i, n[j]))

#define NODE(i) \
  FORCE(i, i) \
  STEP((sentTo & (1 << i)) && FOLLOWS(i, sent), adopt(i, sent))

active proctype world() {
end:
  do
  NODE(0) NODE(1) NODE(2)
  PAIR(0, 1) PAIR(0, 2) PAIR(1, 0) PAIR(1, 2) PAIR(2, 0) PAIR(2, 1)
  od
}
