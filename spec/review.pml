/*
 * A ledger that may be old (rules N4, N5 and N7 of docs/dev/ownership.md). review_test.go lists the searches.
 *
 * A desktop begins at site 0, whose ledger is later put back to that moment. Site 1 is its name's other registrar.
 *
 * Flags
 *   FORCED  1 for 'site recover', and 0 for a restart of all the site's nodes
 *   BREAK   removes one rule; review_test.go names each
 *
 * Abstractions
 *   Move     One step, which leaves a record at both ends. A site does not answer while one from site 0 is open.
 *   Token    The desktop has one. Every site has confirmed its revocation, but only the registrar a change of user.
 *   Review   A site's answer is one step. A desktop that came back to site 0 is left to the ledger's tests.
 */
#ifndef FORCED
#define FORCED 0
#endif
#ifndef BREAK
#define BREAK 0
#endif

#define LEAD 8

byte at;                     /* the site of the real desktop */
byte epoch = 1;
byte seen[4];                /* the epoch of each other site's latest sighting of it, if that is not at site 0 */
bit restored, twin;          /* site 0 has gone back; and owns a copy that is not the real one */
byte own = 1;                /* that copy's epoch */
bit answered[4];
bit revoked, reassigned;     /* before the restore, and after the backup */
bit ended;                   /* site 0 has heard of either again */

#define CLAIM(c, p)         assert(c && (p))
#define STEP(guard, action) :: d_step { (guard) -> action; CLAIM(1, !(ALL && twin)) }
#define ALL                 (answered[1] && answered[2] && answered[3])
#define HELD                (BREAK != 1 && !ALL && (BREAK != 2 || !answered[1]))
#define SUSPENDED           (BREAK != 4 && !ALL && (BREAK != 5 || !answered[2]))

#define SITE(i) \
  STEP(at != i && epoch < 4 && (at != 0 || !restored), epoch++; seen[at] = epoch; seen[i] = epoch; at = i) \
  STEP(restored && !answered[i], answered[i] = 1; twin = (seen[i] > (BREAK == 3 -> own : 1) -> 0 : twin); \
    ended = ended || revoked && BREAK != 6 || reassigned && i == 1)

active proctype world() {
end:
  do
  STEP(at != 0, seen[1] = epoch)
  STEP(!restored, restored = 1; twin = (at != 0); own = (FORCED -> 1 + LEAD : 2))
  /* it boots, or is moved, copied ahead, announced or deleted */
  STEP(restored && twin && !HELD, CLAIM(8, false))
  STEP(!restored && at == 0, revoked = 1)
  STEP(!restored && at == 0, reassigned = 1)
  /* its token is shown at site 0 */
  STEP(restored && !SUSPENDED && !ended, CLAIM(9, !revoked && !reassigned))
  SITE(1)
  SITE(2)
  SITE(3)
  od
}
