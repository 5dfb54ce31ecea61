/*
 * A checkpoint whose desktop goes back, or is deleted (R7 and R8 of docs/ownership.md). checkpoint_test.go lists the searches.
 *
 * One desktop, one replica of its standby at another site, and its name's registrar. The standby may miss any news.
 *
 * Flags
 *   BREAK  removes one rule; checkpoint_test.go names each
 *
 * Abstractions
 *   Disk       Its position is the number of its last write, and no number is used twice.
 *   Restore    Goes back within the epoch. review.pml covers one that is older.
 *   Version 2  A site of that version only drops the desktop's mark, after the standby has heard of it.
 */
#ifndef BREAK
#define BREAK 0
#endif

#define WRITES 3
#define EPOCHS 4

byte epoch = 1;
byte issued;                 /* writes so far */
byte written, acked;         /* positions of the host's disk, and of the last acknowledged write */
byte backup;                 /* of an earlier moment in this epoch */
byte mark;                   /* Rewound */
byte from[EPOCHS + 1] = 255; /* the resumption of each epoch, if it has one */
byte heard;                  /* the mark in the standby's ledger */
bit deleted;
byte trashed;                /* the epoch of the deletion, as the registrar has it */

byte keptEpoch, keptAt, keptMark;   /* the checkpoint; its epoch is zero for none */
byte holds;                  /* history: the last acknowledged write in it */
bit lacked;                  /* history: the desktop has gone on without that write */
bit doubted;                 /* history: or has been marked since */
hidden byte e, aside;

#define CLAIM(c, p)         assert(c && (p))
#define STEP(guard, action) :: d_step { (guard) -> action }
#define BOOTS               (!deleted && epoch < EPOCHS)

inline boot(position) {
  epoch++; written = position; acked = position; backup = position;
  lacked = lacked || keptEpoch && position < holds
}

inline resume(position) {
  boot(position);
  if
  :: BREAK == 6 -> for (e : 1 .. EPOCHS) { from[e] = 255 }
  :: else
  fi;
  from[epoch] = acked
}

/* Before the next checkpoint, or the desktop itself, takes the place of the one that is kept. */
inline replace(marked, resumed) {
  aside = keptEpoch && (heard > keptMark || marked && mark > keptMark);
  for (e : 1 .. EPOCHS) {
    aside = aside || resumed && keptEpoch && e > keptEpoch && from[e] < keptAt
  }
  CLAIM(7, aside || !lacked);
  CLAIM(9, !aside || lacked || doubted);
  keptEpoch = 0; keptAt = 0; keptMark = 0; holds = 0; lacked = 0; doubted = 0
}

active proctype world() {
end:
  do
  STEP(!deleted && issued < WRITES, issued++; written = issued)
  STEP(true, acked = written)
  STEP(true, backup = acked)

  /* R8: a power cut, and a restore, which the site cannot tell apart */
  STEP(BOOTS, resume(acked))
  STEP(BOOTS, resume(backup))

  /* R7: it goes on from a disk that may lack writes, and knows it */
  STEP(BOOTS, boot(backup); doubted = 1; mark = (BREAK == 1 -> mark : epoch))
  STEP(heard < mark, heard = mark)
  STEP(mark && heard == mark && BOOTS, boot(acked); mark = 0)

  STEP(!deleted,
       replace(BREAK != 2, BREAK != 5);
       keptEpoch = epoch; holds = acked; keptAt = (BREAK == 7 -> written : acked);
       keptMark = (epoch > heard && heard > mark && BREAK != 3 -> heard : mark))
  STEP(!deleted, replace(1, BREAK != 8))

  /* R7: the site is lost after a deletion of which the registrar has heard, and the standby has not */
  STEP(BOOTS, epoch++; deleted = 1; trashed = (BREAK == 4 -> 0 : epoch))
  STEP(deleted && keptEpoch, CLAIM(6, keptEpoch < trashed))
  od
}
