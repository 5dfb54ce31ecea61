/*
 * A host that gives up a desktop which it cannot run, and whose own lease is not waited out (D6 and L2 of docs/dev/ownership.md). yield_test.go lists the searches.
 *
 * Flags
 *   STOPPED  1 is a stopped desktop, whose host serves its disk
 *   BREAK    removes one rule; yield_test.go names each
 *
 * Abstractions
 *   Lease     A node that has lost the desktop may go on until some host has waited a lease out.
 *   Failover  Any node may be chosen. That it has the newest disk is for cutover.pml to show.
 */
#ifndef STOPPED
#define STOPPED 0
#endif
#ifndef BREAK
#define BREAK 0
#endif

#define EPOCHS 6
#define NONE   3

byte host, epoch = 1;
byte overlap;               /* the epoch that followed a revocation, until one has started */
byte waited[3];             /* the overlap for which each node has waited */
byte owners;                /* a bit for each node that runs the desktop, or serves its disk */
bit crowded;

#define CLAIM(c, p)         assert(c && (p))
#define STEP(guard, action) :: d_step { (guard) -> action }
#define BIT(i)              (1 << i)
#define MORE                (epoch < EPOCHS)
#define FAIL_OVER           host = NONE; crowded = 0; epoch++

#define NODE(i) \
  STEP(host == NONE, host = i) \
  STEP(owners & BIT(i), owners = owners - BIT(i)) \
  STEP(host == i && overlap && waited[i] != overlap, waited[i] = overlap; owners = owners & BIT(i)) \
  STEP(host == i && MORE && !STOPPED && (!(owners & BIT(i)) || BREAK == 1), crowded = 1; epoch++) \
  STEP(host == i && !crowded && (!overlap || waited[i] == overlap), owners = owners | BIT(i); overlap = 0; CLAIM(1, owners == BIT(i)))

active proctype world() {
end:
  do
  NODE(0) NODE(1) NODE(2)
  STEP(host != NONE && MORE, FAIL_OVER; overlap = epoch)
  STEP(host != NONE && MORE && crowded, FAIL_OVER; overlap = (BREAK == 2 -> 0 : overlap))
  STEP(host != NONE && MORE && STOPPED, FAIL_OVER; overlap = (BREAK == 3 -> overlap : epoch))
  od
}
