/*
 * Why two of three copies cannot go on while the third is silent, if either has rebooted (Q1 and L3 of docs/ownership.md).
 * A copy is a desktop's replica or a voter's log. absent_test.go lists the searches.
 *
 * Flags
 *   RULE  0 is Q1. Two answers will also do: 1 always; 2 if their positions are equal; 3 if neither disk shows a restore as well
 *   OLD   what may become of one disk at a reboot: 0 nothing; 1 a restore of its files, which shows; 2 also a snapshot, which does not
 */
#ifndef RULE
#define RULE 0
#endif
#ifndef OLD
#define OLD 2
#endif

#define WRITES 2

byte held[3];               /* each copy's position */
bit rebooted[3], shows[3];
byte acknowledged;
bit spoiled;

#define CLAIM(c, p) assert(c && (p))
#define MAX(a, b)   (a > b -> a : b)

#define WRITE(i, j) \
  :: d_step { !rebooted[i] && !rebooted[j] && acknowledged < WRITES -> acknowledged++; held[i] = acknowledged; held[j] = acknowledged }

#define NODE(i) \
  :: d_step { !rebooted[i] && held[i] < acknowledged -> held[i] = acknowledged } \
  :: d_step { !rebooted[i] -> rebooted[i] = 1 } \
  :: d_step { OLD >= 1 && !spoiled && held[i] > 0 -> spoiled = 1; rebooted[i] = 1; held[i]--; shows[i] = 1 } \
  :: d_step { OLD >= 2 && !spoiled && held[i] > 0 -> spoiled = 1; rebooted[i] = 1; held[i]-- }

#define ENOUGH(i, j) (!rebooted[i] && !rebooted[j] || RULE == 1 || held[i] == held[j] && (RULE == 2 || RULE == 3 && !shows[i] && !shows[j]))

#define READ(i, j) \
  :: d_step { ENOUGH(i, j) -> CLAIM(3, MAX(held[i], held[j]) == acknowledged) }

active proctype world() {
end:
  do
  WRITE(0, 1) WRITE(0, 2) WRITE(1, 2)
  NODE(0) NODE(1) NODE(2)
  READ(0, 1) READ(0, 2) READ(1, 2)
  :: d_step { CLAIM(3, MAX(held[0], MAX(held[1], held[2])) == acknowledged) }
  od
}
