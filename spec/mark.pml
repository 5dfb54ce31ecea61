/*
 * A replica whose files go back while its node stays on, and so keeps its incarnation (D8 of docs/dev/ownership.md). mark_test.go lists the searches.
 *
 * Node 0 is the host, and writes in one term. Then one node's daemon restarts, on files of any age.
 * Its mark has stayed, or shows that it was copied or removed. The host's may also have gone back unnoticed, and both its peers then answer in time.
 *
 * Flags
 *   BREAK   removes one rule; mark_test.go names each
 *   UNSEEN  breaks an assumption about a mark that goes back unnoticed: 1 it is a peer's; 2 it is the host's, and a peer is silent
 */
#ifndef BREAK
#define BREAK 0
#endif
#ifndef UNSEEN
#define UNSEEN 0
#endif

#define WRITES 2

mtype = { stayed, copied, unnoticed }
mtype fate;
byte held[3], mark[3];
byte sent, issued;          /* the host's last write, and that in its mark */
byte acknowledged, victim;
bit back, listed[3] = 1, answers[3] = 1;

#define CLAIM(c, p) assert(c && (p))
#define MAX(a, b)   (a > b -> a : b)
#define ACKS(i)     ((BREAK == 2 -> held[i] : mark[i]) > acknowledged)
#define AHEAD(p)    (answers[1] && held[1] > p || answers[2] && held[2] > p)
#define SOUND(i, j) (!listed[i] || !listed[j] || MAX(held[i], held[j]) >= acknowledged)

#define NODE(i) \
  :: d_step { held[i] < sent -> held[i]++ } \
  :: d_step { mark[i] < held[i] -> mark[i] = held[i] } \
  :: victim = i; break

active proctype world() {
  do
  :: d_step { sent < WRITES -> sent++; issued = (BREAK == 6 -> 0 : sent) }
  :: d_step { ACKS(0) && (ACKS(1) || ACKS(2)) -> acknowledged++ }
  NODE(0) NODE(1) NODE(2)
  od;
  do
  :: held[victim] > 0 -> held[victim]--; back = 1
  :: break
  od;
  if
  :: fate = stayed
  :: fate = copied
  :: back && (victim == 0 || UNSEEN == 1) -> fate = unnoticed; mark[victim] = held[victim]; issued = held[victim]
  fi;
  if
  :: fate == stayed || fate == copied && BREAK == 4 || fate == unnoticed && UNSEEN == 2 -> answers[2] = 0
  :: skip
  fi;
  if
  :: fate == copied -> listed[victim] = (victim == 0 -> !AHEAD(held[0]) : BREAK == 3)
  :: else -> listed[victim] = (held[victim] >= mark[victim] || BREAK == 1) && (victim != 0 || BREAK == 5 || !AHEAD(MAX(mark[0], issued)))
  fi;
  CLAIM(3, (!listed[0] || held[0] >= acknowledged) && SOUND(0, 1) && SOUND(0, 2) && SOUND(1, 2));
  CLAIM(5, listed[victim] || back || fate == copied)
}
