/*
 * A restarted site that goes on without every other's answer (rules W1 to W5 of docs/dev/ownership.md). review_test.go lists the searches.
 *
 * A desktop begins at site 0, whose witnesses are sites 1 to 3. Site 4 is no witness. Site 0 keeps one backup at a time,
 * and restarts twice: on its own ledger, or on the backup, in which case the ledger that it had becomes the backup.
 *
 * Flags
 *   CHANGE  site 4 takes the place of witness 1 at some time: 1 because it outranks it, 2 because that is lost and off,
 *           3 because it is lost and left on, so that it answers a backup from before the loss
 *   AGREED  every survivor records the loss of CHANGE 3 at once, and tells a ledger of it before it answers
 *   FORGETS how many times a witness is restored, to before it kept any serial
 *   COPIES  1 has site 0 write to the desktop's disk, and send checkpoints of it to site 4
 *   SERIALS how many are issued, and RESTARTS how many there are
 *   BREAK   removes one rule; review_test.go names each
 *
 * Abstractions
 *   Move     An attempt is opened, and then it is one step, to site 3 or 4. Only its destination knows of it, and the desktop does not come back.
 *   Serial   Its count times 16, plus its stamp. One that was pending at a restore may arrive later.
 *   Era      A ledger has a bit for each site whose present era it has recorded.
 *   Grant    A name's is not modelled. It is in the ledger before its serial is, so it is a move that needs no destination's answer.
 */
#ifndef BREAK
#define BREAK 0
#endif
#ifndef SERIALS
#define SERIALS 3
#endif
#ifndef RESTARTS
#define RESTARTS 2
#endif
#ifndef AGREED
#define AGREED 0
#endif
#ifndef FORGETS
#define FORGETS 0
#endif
#ifndef COPIES
#define COPIES 0
#endif
#ifndef CHANGE
#define CHANGE 0
#endif

typedef Ledger {
  bit owns;
  byte to;                   /* the destination of its open attempt */
  byte waits;                /* for a serial of this count */
  byte confirmed, pending, highest;
  bit held, doubted;
  bit set;                   /* its witnesses are sites 2 to 4 */
  bit knows, fresh;          /* it has the loss of CHANGE 3, and had it when it issued its last serial */
  byte bound;                /* the destination as the review began */
  byte met;                  /* the sites whose eras it has */
  byte disk;                 /* the position of the desktop's */
  byte answered, outlived    /* a bit for each site, and for each that answered in the era that the ledger has */
}

Ledger live, backup, spare;
byte kept[5];                /* by each witness */
byte acks;                   /* of the pending serial */
byte late;                   /* an earlier serial that is still on its way */
byte at;                     /* the site of the real desktop */
byte stamps, restarts, forgets;
byte moment, covers;         /* the disk that site 0 has read for a checkpoint, and the count for which that waits */
byte checkpoint;             /* at site 4 */
bit changed;

#define COUNT(s)    ((s) / 16)
#define BIT(i)      (1 << (i))
#define OF_3(bits)  (((bits) >> 1 & 1) + ((bits) >> 2 & 1) + ((bits) >> 3 & 1))
#define JURY(bits)  OF_3((bits) >> live.set)
#define CHANGED     (CHANGE == 3 -> live.knows : changed)
#define ALL_KNOW    (AGREED && changed)
#define LOST        (CHANGE >= 2 && CHANGED -> BIT(1) : 0)
#define OFF         (CHANGE == 2 || ALL_KNOW || BREAK == 11 -> LOST : 0)
#define NEXT_SET    (CHANGE == 3 && BREAK != 12 -> live.fresh : CHANGED)
#define UP(i)       !(LOST & BIT(i))
#define OF_4(bits)  (OF_3(bits) + ((bits) >> 4 & 1))
#define VOUCHED     (live.set == CHANGED || BREAK == 8 -> JURY(live.outlived) >= (BREAK == 3 -> 1 : 2) : OF_4(live.outlived | (BREAK == 9 -> LOST : 0)) >= 3)
#define SAME(a, b)  (BREAK == 5 -> COUNT(a) == COUNT(b) : (a) == (b))
#define KNOWS(s)    (COUNT(s) < COUNT(live.confirmed) || SAME(s, live.confirmed) || SAME(s, live.pending))
#define CLAIM(c, p) assert(c && (p))

#define COPY(a, b) a.owns = b.owns; a.to = b.to; a.waits = b.waits; a.confirmed = b.confirmed; a.pending = b.pending; a.highest = b.highest; \
  a.held = b.held; a.doubted = b.doubted; a.bound = b.bound; a.set = b.set; a.knows = b.knows; a.fresh = b.fresh; a.met = b.met; a.disk = b.disk
#define CLEAR(a) a.owns = 0; a.to = 0; a.waits = 0; a.confirmed = 0; a.pending = 0; a.highest = 0; a.held = 0; a.doubted = 0; a.bound = 0; a.set = 0; a.knows = 0; a.fresh = 0; a.met = 0; a.disk = 0

#define ISSUE   stamps++; live.highest++; live.pending = 16 * live.highest + stamps; acks = 0; live.fresh = live.knows
#define MAY_ISSUE (!live.held && live.pending == 0 && stamps < SERIALS)
#define KEEP(i, s) kept[i] = (COUNT(s) > COUNT(kept[i]) -> s : (COUNT(s) == COUNT(kept[i]) && s != kept[i] && BREAK != 6 -> 16 * COUNT(s) : kept[i]))
#define RESTART restarts++; acks = 0; moment = 0; covers = 0; live.answered = 0; live.outlived = 0; live.bound = (live.held -> live.bound : live.to); live.held = 1; \
  live.waits = (live.to != 0 && BREAK != 7 -> live.highest + 1 : live.waits)

#define WITNESS(i) \
  :: d_step { UP(i) && JURY(BIT(i)) && !live.held && live.pending != 0 && COUNT(live.pending) >= COUNT(kept[i]) -> KEEP(i, live.pending); acks = acks | BIT(i) } \
  :: d_step { UP(i) && (i < 4 || changed) && late != 0 -> KEEP(i, late) } \
  :: d_step { forgets < FORGETS -> forgets++; kept[i] = 0; live.met = live.met & ~BIT(i); backup.met = backup.met & ~BIT(i) } \
  :: d_step { FORGETS && (!live.held || BREAK == 14) -> live.met = live.met | BIT(i) }

#define SITE(i, serial) \
  :: d_step { MAY_ISSUE && live.owns && i >= 3 -> live.to = i; ISSUE; live.waits = live.highest } \
  :: d_step { UP(i) && (i == 1 || !ALL_KNOW || live.knows) && restarts > 0 && !(live.answered & BIT(i)) -> live.answered = live.answered | BIT(i); live.owns = live.owns && at != i; \
       live.outlived = live.outlived | BIT(i) & (BREAK == 13 -> 30 : live.met); \
       if \
       :: !KNOWS(serial) -> live.doubted = 1; live.pending = 0; live.highest = (COUNT(serial) > live.highest -> COUNT(serial) : live.highest) \
       :: else \
       fi }

active proctype world() {
  live.owns = 1; backup.owns = 1; live.met = 30; backup.met = 30;
end:
  do
  WITNESS(1) WITNESS(2) WITNESS(3) WITNESS(4)
  SITE(1, kept[1]) SITE(2, kept[2]) SITE(3, kept[3]) SITE(4, kept[4])
  :: d_step { CHANGE && !CHANGED -> changed = 1; live.knows = (CHANGE == 3); live.answered = 0; live.outlived = 0 }
  /* another desktop is asked for */
  :: d_step { MAY_ISSUE -> ISSUE }
  :: d_step { live.pending != 0 && JURY(acks | OFF) >= (BREAK == 2 -> 1 : 2) && !live.held -> live.confirmed = live.pending; live.pending = 0; acks = 0;
       live.waits = (live.waits > COUNT(live.confirmed) || live.set != CHANGED && BREAK != 10 -> live.waits : 0); live.set = NEXT_SET }
  /* it leaves */
  :: d_step { live.owns && !live.held && live.to != 0 && (!live.waits || BREAK == 1) -> CLAIM(8, at == 0); at = live.to; live.owns = 0; live.to = 0; live.waits = 0 }
  /* a checkpoint is read, waits for a serial that is issued after that, and is sent */
  :: d_step { COPIES && !live.held && live.disk < 2 -> live.disk++ }
  :: d_step { COPIES && !live.held && covers == 0 -> covers = live.highest + (BREAK == 15 -> 0 : 1); moment = live.disk }
  :: d_step { BREAK == 16 && covers != 0 -> moment = live.disk }
  :: d_step { moment != 0 && COUNT(live.confirmed) >= covers -> checkpoint = moment; moment = 0; covers = 0 }
  :: d_step { COPY(backup, live) }
  :: d_step { restarts < RESTARTS -> RESTART }
  :: d_step { restarts < RESTARTS -> late = live.pending; COPY(spare, live); COPY(live, backup); COPY(backup, spare); CLEAR(spare); RESTART }
  /* N2: they agree on which sites there are */
  :: d_step { live.held && CHANGED == changed && (live.answered | LOST) == 30 -> live.held = 0; live.doubted = 0; live.bound = 0 }
  :: d_step { live.held && !live.doubted && VOUCHED && (live.bound == 0 || live.answered & BIT(live.bound) || BREAK == 4) ->
       live.held = 0; live.bound = 0; CLAIM(8, !live.owns || at == 0); CLAIM(3, live.disk >= checkpoint || live.answered & BIT(4)) }
  od
}
