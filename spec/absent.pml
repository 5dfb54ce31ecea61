/*
 * Why two of three copies cannot go on while the third is silent, if either has rebooted (Q1 and L3 of docs/dev/ownership.md),
 * unless that one left a note with the other as it stopped (L6). A copy is a desktop's replica or a voter's log. absent_test.go lists the searches.
 *
 * Flags
 *   RULE  0 is Q1. Two answers will also do: 1 always; 2 if their positions are equal; 3 if neither disk shows a restore as well; 4, which is Q3, if neither shows one
 *   OLD   what may become of one disk at a reboot: 0 nothing; 1 a restore of its files, which shows; 2 also a snapshot, which does not
 *   NOTE  0 has no notes, and 1 is L6. Each of the others drops a part of it, and has only one node leave notes:
 *         2 the position need not match; 3 a note outlasts its use; 4 both others get one;
 *         5 a note that comes after its writer's next census is kept; 6 a daemon that merely restarts does not ask the holder
 */
#ifndef RULE
#define RULE 0
#endif
#ifndef OLD
#define OLD 2
#endif
#ifndef NOTE
#define NOTE 0
#endif

#define WRITES 2

byte held[3];               /* each copy's position */
bit rebooted[3], shows[3], stopped[3];
byte acknowledged;
bit spoiled;

/* For the node i and the holder j. A note is a position plus one, or zero. */
#define AT(i, j) (3 * i + j)
byte sent[9], note[9];
bit left[9];                /* in i's run_dir */

#define CLAIM(c, p) assert(c && (p))
#define MAX(a, b)   (a > b -> a : b)
#define RUNS(i)     (!rebooted[i] && !stopped[i])

#define WRITE(i, j) \
  :: d_step { RUNS(i) && RUNS(j) && acknowledged < WRITES -> acknowledged++; held[i] = acknowledged; held[j] = acknowledged }

#define REBOOT(i, j, k) rebooted[i] = 1; stopped[i] = 0; left[AT(i, j)] = 0; left[AT(i, k)] = 0; note[AT(j, i)] = 0; note[AT(k, i)] = 0

/* j answers a census of i. The new ticket voids any note that is still on its way. */
#define ANSWER(i, j) note[AT(i, j)] = (NOTE == 3 -> note[AT(i, j)] : 0); sent[AT(i, j)] = (NOTE == 5 -> sent[AT(i, j)] : 0)

#define NODE(i, j, k) \
  :: d_step { RUNS(i) && held[i] < acknowledged -> held[i] = acknowledged } \
  :: d_step { !rebooted[i] -> REBOOT(i, j, k) } \
  :: d_step { OLD >= 1 && !spoiled && held[i] > 0 -> spoiled = 1; REBOOT(i, j, k); held[i]--; shows[i] = 1 } \
  :: d_step { OLD >= 2 && !spoiled && held[i] > 0 -> spoiled = 1; REBOOT(i, j, k); held[i]-- } \
  :: d_step { NOTE && rebooted[i] -> ANSWER(i, j); ANSWER(i, k); held[i] = MAX(held[i], MAX(held[j], held[k])); rebooted[i] = 0 } \
  NOTES(i, j, k) NOTES(i, k, j)

#define NOTES(i, j, k) \
  :: d_step { (NOTE == 1 || NOTE && i == 0) && RUNS(i) -> stopped[i] = 1; left[AT(i, j)] = 1; sent[AT(i, j)] = held[i] + 1; sent[AT(i, k)] = (NOTE == 4 -> held[i] + 1 : sent[AT(i, k)]) } \
  :: d_step { sent[AT(i, j)] -> note[AT(i, j)] = sent[AT(i, j)]; sent[AT(i, j)] = 0 } \
  :: d_step { left[AT(i, j)] && NOTE != 6 -> ANSWER(i, j); left[AT(i, j)] = 0; stopped[i] = 0 } \
  :: d_step { left[AT(i, j)] && NOTE == 6 -> left[AT(i, j)] = 0; stopped[i] = 0 } \
  :: d_step { rebooted[i] && note[AT(i, j)] && (note[AT(i, j)] == held[i] + 1 || NOTE == 2) -> ANSWER(i, j); rebooted[i] = 0 }

#define ENOUGH(i, j) (!rebooted[i] && !rebooted[j] || RULE == 1 || RULE == 4 && !shows[i] && !shows[j] || held[i] == held[j] && (RULE == 2 || RULE == 3 && !shows[i] && !shows[j]))

#define READ(i, j) \
  :: d_step { ENOUGH(i, j) -> CLAIM(3, MAX(held[i], held[j]) == acknowledged) }

active proctype world() {
end:
  do
  WRITE(0, 1) WRITE(0, 2) WRITE(1, 2)
  NODE(0, 1, 2) NODE(1, 0, 2) NODE(2, 0, 1)
  READ(0, 1) READ(0, 2) READ(1, 2)
  :: d_step { CLAIM(3, MAX(held[0], MAX(held[1], held[2])) == acknowledged) }
  od
}
