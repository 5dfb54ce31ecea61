/*
 * A failover after any number of disks have been put back (Q2 and D11 of docs/dev/ownership.md). putback_test.go lists the searches.
 *
 * Node 2 is the one that may lag. Nodes 0 and 1 acknowledge the write, and their disks may be saved at any moment.
 * Then all three restart, each of the two perhaps on what was saved, and are read.
 *
 * Flags
 *   HOLD_AT   how many disks must be known to have gone back for the failover to wait: 2 is Q2, and 3 never waits
 *   EARLY     1 lets a node tell of an entry in its logbook before it has synced it
 *   UNHEARD   1 also claims the write if nobody has heard of any entry that the saved disks lack
 */
#ifndef HOLD_AT
#define HOLD_AT 2
#endif
#ifndef EARLY
#define EARLY 0
#endif
#ifndef UNHEARD
#define UNHEARD 0
#endif

#define ENTRIES 2

bit held[3], acknowledged;
byte entry[2];              /* the last in each disk's logbook */
byte heard[2];              /* the last that node 2, or another site, still knows of */
bit saved[2], savedHeld[2], back[2];
byte savedEntry[2];

#define CLAIM(c, p) assert(c && (p))
#define SHOWS(i)    (entry[i] < heard[i])
#define OUTLIVED(i) (savedEntry[i] < heard[i])

#define NODE(i) \
  :: d_step { entry[i] < ENTRIES -> entry[i]++ } \
  :: d_step { heard[i] < entry[i] + EARLY -> heard[i]++ } \
  :: d_step { !saved[i] -> saved[i] = 1; savedHeld[i] = held[i]; savedEntry[i] = entry[i] }

inline restart(i) {
  if
  :: saved[i] -> back[i] = 1; held[i] = savedHeld[i]; entry[i] = savedEntry[i]
  :: skip
  fi
}

active proctype world() {
  do
  NODE(0) NODE(1)
  :: d_step { !acknowledged -> held[0] = 1; held[1] = 1; acknowledged = 1 }
  :: d_step { acknowledged && !held[2] -> held[2] = 1 }
  :: break
  od;
  restart(0); restart(1);
  if
  :: SHOWS(0) + SHOWS(1) >= HOLD_AT -> CLAIM(5, back[0] && back[1])
  :: else -> CLAIM(3, !acknowledged || held[0] || held[1] || held[2] || !(UNHEARD || OUTLIVED(0) && OUTLIVED(1)))
  fi
}
