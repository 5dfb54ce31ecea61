/*
 * The two sides of a cut, once the leases across it have run out (R10 and R12 of docs/dev/ownership.md). sitelease_test.go lists the searches.
 *
 * Up to six sites are added in turn, each on either side. Side 0 runs a desktop whose standby is on side 1.
 * Each side may declare the other's sites lost. Sites may be switched off, and the other side is told so at once.
 * On each side one stays on, and a recovered desktop may have moved there. Side 0 need not know of side 1's.
 *
 * Flags
 *   PAIR   1 lets both sites of a cluster of two declare the other lost
 *   BREAK  removes one rule; sitelease_test.go names each
 *
 * Abstractions
 *   Side    Its sites act as one, since a recovery waits until they agree on which sites there are.
 *   Roster  A new site's lists all the earlier ones, and its side learns of them from it.
 */
#ifndef PAIR
#define PAIR 0
#endif
#ifndef BREAK
#define BREAK 0
#endif

byte size[2] = 1;            /* the sites on each side */
byte known[2] = 1;           /* those of them that the other side knows of */
byte met[2] = 1;             /* and has been in touch with */
byte lost[2];                /* those that it has declared lost */
byte fenced[2];              /* and no longer counts */
byte off[2];                 /* those that it has met, and that are switched off */
bit old;                     /* side 0 runs a release that has no leases */
bit recovered;

#define COUNTED(s)  (known[s] - (BREAK == 4 -> lost[s] : fenced[s]))
#define SILENT(s)   (COUNTED(s) - (BREAK == 7 -> off[s] : 0))
#define RUNS        (old || SILENT(1) == 0 || (BREAK == 1 -> size[0] : met[0]) - off[0] > SILENT(1) || BREAK == 9 && off[1] > 0)
#define HEEDED(s)   (s == 1 && old && BREAK != 5 -> 0 : (BREAK == 3 -> size[s] : met[s]) - off[s])
#define OUTNUMBERS(s, n) (HEEDED(s) > (n) || HEEDED(s) == (n) && ((n) == 1 || BREAK == 6) || BREAK == 2)
#define CLAIM(c, p) assert(c && (p))
#define STEP(guard, action) :: d_step { (guard) -> action; CLAIM(1, !(recovered && RUNS)) }

#define SIDE(s, other) \
  STEP(size[0] + size[1] < 6, size[s]++; known[other] = size[other]) \
  /* N2, before the cut */ \
  STEP(lost[0] + lost[1] == 0, known[s] = size[s]; met[s] = size[s]) \
  /* X5 */  STEP((PAIR || met[0] + met[1] > 2 || lost[s] == 0) && lost[other] < known[other], lost[other]++) \
  STEP(off[s] + 1 < met[s], off[s]++) \
  /* R12 */ STEP(lost[other] == known[other] && OUTNUMBERS(s, lost[other] - fenced[other] - (BREAK == 8 -> off[other] : 0)), fenced[other] = lost[other])

active proctype world() {
  if
  :: old = 1
  :: skip
  fi;
end:
  do
  SIDE(0, 1)
  SIDE(1, 0)
  /* R12: all that side 0 knows of are off. It stays paused until an operator says that no other is on, which would be false */
  STEP(off[1] + 1 == met[1] && size[1] > known[1], off[1]++)
  STEP(BREAK == 10 && off[1] == known[1], lost[1] = known[1]; fenced[1] = known[1])
  /* R3 */
  STEP(fenced[0] == known[0], recovered = 1)
  od
}
