/*
 * A checkpoint whose desktop goes back, or is deleted (R7 and R8 of docs/dev/ownership.md). lineage_test.go lists the searches.
 *
 * One desktop, one replica of its standby at another site, and its name's registrar. The standby may miss any news.
 *
 * Flags
 *   BREAK  removes one rule; lineage_test.go names each
 *
 * Abstractions
 *   Disk     Its position counts its writes, so a restored one uses positions again. Which writes it holds is history.
 *   Lineage  For each branch, the position at which it was left. Branches are numbered as they begin, which stands for a random ID.
 *   Restore  Puts back the ledger and the disk of any earlier moment, any number of times. review.pml covers one from before a move.
 */
#ifndef BREAK
#define BREAK 0
#endif

#define WRITES   3
#define BRANCHES 4
#define OPEN     255

typedef Disk {
  byte at, tip;              /* of its last acknowledged write */
  byte left[BRANCHES];       /* zero for a branch that it has never had */
  byte holds, had            /* history: one bit for each write, and for each branch */
}
Disk disk, backup;
byte issued, branches;
bit pending;                 /* the host has one more write, which is not acknowledged */
bit hostless;                /* its site has started, and no failover has ended */
bit deleted, trashed;        /* the second is what the registrar knows */

byte keptAt, keptBranch;     /* the checkpoint; its position is zero for none */
byte keptHolds;              /* history: the acknowledged writes in it */
hidden byte b, aside;

#define CLAIM(c, p)         assert(c && (p))
#define STEP(guard, action) :: d_step { (guard) -> action; skip }
#define RUNS                (!hostless && !deleted)
#define FORKS               (branches < BRANCHES - 1)

inline copy(to, from) {
  to.at = from.at; to.tip = from.tip; to.holds = from.holds; to.had = from.had;
  for (b : 0 .. BRANCHES - 1) { to.left[b] = from.left[b] }
}

inline fork() {
  branches++;
  for (b : 0 .. BRANCHES - 1) {
    if
    :: disk.left[b] > disk.at && (b == disk.tip || BREAK != 3) -> disk.left[b] = disk.at
    :: else -> disk.left[b] = (BREAK == 4 -> 0 : disk.left[b])
    fi
  }
  disk.tip = (BREAK == 2 -> disk.tip + 1 : branches);
  disk.left[disk.tip] = OPEN; disk.had = disk.had | (1 << branches)
}

/* Before anything ends the checkpoint, its node judges it by the lineage that came with the cause. */
inline replace(told) {
  aside = told && keptAt > disk.left[keptBranch];
  CLAIM(7, aside || (keptHolds & disk.holds) == keptHolds);
  CLAIM(9, !aside || (keptHolds & disk.holds) != keptHolds || !(disk.had & (1 << keptBranch)));
  keptAt = 0; keptBranch = 0; keptHolds = 0
}

active proctype world() {
  d_step { disk.at = 1; disk.had = 1; disk.left[0] = OPEN; copy(backup, disk); skip }
end:
  do
  STEP(RUNS && !pending && issued < WRITES, pending = 1)
  STEP(RUNS && pending, pending = 0; disk.at++; disk.holds = disk.holds | (1 << issued); issued++)
  STEP(true, copy(backup, disk))

  /* A power cut, a restore, and two old disks under a sound ledger, which the site cannot tell apart */
  STEP(FORKS && !deleted, hostless = 1; pending = 0)
  STEP(FORKS && !deleted, hostless = 1; pending = 0; copy(disk, backup))
  STEP(FORKS && !deleted && backup.at < disk.at && (backup.holds & disk.holds) == backup.holds,
       hostless = 1; pending = 0; disk.at = backup.at; disk.holds = backup.holds)
  STEP(hostless, hostless = 0; if :: BREAK == 1 :: else -> fork() fi)

  /* The next checkpoint, and then an arrival or an eviction */
  STEP(RUNS, replace(BREAK != 5); keptAt = disk.at + (BREAK == 6 && pending); keptBranch = disk.tip; keptHolds = disk.holds)
  STEP(RUNS, replace(BREAK != 7))

  /* A deletion, which can be undone. Either it reaches the standby, or the site is lost once the registrar has heard */
  STEP(!deleted, deleted = 1; trashed = BREAK != 10)
  STEP(deleted && (!hostless || BREAK == 9), replace(BREAK != 8))
  STEP(deleted && keptAt, CLAIM(6, trashed))
  od
}
