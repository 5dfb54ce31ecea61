/*
 * A node that is put back to a history which a restore of its site has undone (L5 and D10 of docs/dev/ownership.md). lineage_test.go lists the searches.
 *
 * Three nodes each have a copy: the ledger, or with DISK=1 a replica. The whole site is restored once, from Monday's backups.
 * It goes on, and then restarts just as one node is put back to any backup of its own, which may be from Tuesday.
 *
 * Flags
 *   DISK   0 chooses among ledgers, by their own lineages; 1 among replicas, by the lineage of a ledger that has been chosen rightly;
 *          2 likewise, but only the ledgers go back to Monday, so the strays are the true replicas. The one node then shows its restore, or is wiped
 *   BREAK  removes one rule; lineage_test.go names each
 *
 * Abstractions
 *   Copy     A count of entries or writes, all committed, with the set of them as history. A restored site uses the counts again.
 *   Lineage  For each branch, the position at which it was left. Branches are numbered as they begin, so a number is both a random ID and a time.
 *   Start    A start of the whole site begins a branch with an entry or write, and may leave one node as it was.
 *   Left out  D10's floor, and the branches that protocol version 4 forgot.
 */
#ifndef DISK
#define DISK 0
#endif
#ifndef BREAK
#define BREAK 0
#endif

#define WRITES   5
#define BRANCHES 4
#define OPEN     255

typedef Copy {
  byte at, tip;
  byte left[BRANCHES];       /* zero for a branch that it has never had */
  byte holds                 /* history: one bit for each write */
}
Copy n[3], live, monday, backup;
byte issued, branches;
bit saved, restored;
hidden byte b, k, best, out[3], backing[3], sound;

#define CLAIM(c, p)         assert(c && (p))
#define STEP(guard, action) :: d_step { (guard) -> action; skip }
#define STRAY(x, from)      (x.at > from.left[x.tip])
#define DIVERGE(x, y)       (STRAY(x, y) && STRAY(y, x))
#define BACKING(i)          (3 - DIVERGE(n[i], n[0]) - DIVERGE(n[i], n[1]) - DIVERGE(n[i], n[2]))
#define DISOWNED(i)         (DISK == 2 -> STRAY(n[i], monday) : STRAY(n[i], live))
#define SHOWS(i)            (DISK == 2 && i == 2 && n[i].at)
#define SOUND(i)            (!DISOWNED(i) && (!SHOWS(i) || BREAK == 6) && (n[i].at || BREAK == 7))
#define OUTVOTES(j, i)      (DIVERGE(n[i], n[j]) && (backing[j] > backing[i] || backing[j] == backing[i] && n[j].tip > n[i].tip && BREAK != 3))

inline copy(to, from) {
  to.at = from.at; to.tip = from.tip; to.holds = from.holds;
  for (b : 0 .. BRANCHES - 1) { to.left[b] = from.left[b] }
}

/* Every node but one takes it. */
inline write(lags) {
  live.at++; live.holds = live.holds | (1 << issued); issued++;
  for (k : 0 .. 2) { if :: k != lags -> copy(n[k], live) :: else fi }
}

inline start(lags) {
  if
  :: BREAK == 1
  :: else -> branches++; live.left[live.tip] = live.at; live.tip = (BREAK == 2 -> live.tip + 1 : branches); live.left[live.tip] = OPEN
  fi;
  write(lags)
}

inline choose() {
  sound = SOUND(0) + SOUND(1) + SOUND(2);
  for (k : 0 .. 2) { backing[k] = BACKING(k) }
  for (k : 0 .. 2) {
    out[k] = (DISK -> DISOWNED(k) && (sound >= 2 || BREAK == 5) && BREAK != 4 : OUTVOTES(0, k) || OUTVOTES(1, k) || OUTVOTES(2, k))
  }
  best = 3;
  for (k : 0 .. 2) { if :: !out[k] && (best == 3 || n[k].at > n[best].at) -> best = k :: else fi }
  CLAIM(3, best < 3 && (n[best].holds & live.holds) == live.holds)
}

#define MORE (issued < WRITES && branches < BRANCHES - 1)
#define NODE(i) \
  STEP(issued < WRITES, write(i)) \
  STEP(MORE, start(i)) \
  STEP(MORE && saved && !restored && DISK != 2, restored = 1; copy(live, monday); copy(n[i], monday); start(i))

active proctype world() {
  d_step { live.left[0] = OPEN; write(3); skip }
end:
  do
  NODE(0) NODE(1) NODE(2)
  STEP(!saved, saved = 1; copy(monday, live))
  STEP(true, copy(backup, n[2]))
  :: d_step { (DISK == 2 -> saved : backup.at) -> copy(n[2], backup); choose() }; break
  od
}
