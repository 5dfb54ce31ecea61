/*
 * Recovering a desktop whose site is lost. Labels (R1, ...) are the rules of docs/dev/ownership.md.
 * recovery_test.go lists the searches, and cutover.pml says how to see a counterexample.
 *
 * The desktop runs at a site that may end. Two other sites hold standbys, and a third is its name's registrar.
 *
 * Flags
 *   HASTY  1 lets the site run on once it counts as lost, which sitelease.pml rules out
 *   CUT    1 lets it come back while it can reach no other
 *   BREAK  removes one rule; recovery_test.go names each
 *
 * Abstractions
 *   Disk     Two blocks, written in turn. A moment is the number of writes so far, so a disk is
 *            consistent if its blocks are those of one moment.
 *   Ledger   Atomic, and a site's replicas are one disk: cutover.pml covers them.
 *   Network  A message is a flag that stays set. Each site hears of the loss in its own time.
 *   Move     Its cutover is one step at the source, and its verdict a later one at the destination.
 */
#ifndef HASTY
#define HASTY 0
#endif
#ifndef CUT
#define CUT 0
#endif
#ifndef BREAK
#define BREAK 0
#endif

#define WRITES 3
#define LEAD   8             /* more epochs than the lost site can have taken unheard */
#define NONE   7

/* The blocks at moment m. */
#define BLOCK0(m) ((m + 1) / 2)
#define BLOCK1(m) (m / 2)

mtype = { RUNS, OFF, BACK, LEFT, FENCED,                           /* the first site */
          STANDBY, GONE, INBOUND, RESTORED, CLAIMED, OWNER }       /* the others */

mtype first = RUNS;
byte moment;
byte firstEpoch = 1;         /* a failover there need not reach the registrar */
bit declared;

typedef Site {
  mtype state = STANDBY;
  byte block0, block1;
  byte checkpoint = NONE;    /* the moment that it stands for */
  byte kept0, kept1;         /* and its blocks */
  bit knows;                 /* its ledger has lost the first site */
  bit reported;              /* to the registrar's name sync */
  bit discarding;            /* what its claim is for */
  byte granted               /* message: the registrar's notice, with an epoch */
}
Site s[2];

byte holder = NONE;          /* registrar: the site, other than the first, that has the name */
bit decided;                 /* history: an operator has recovered or discarded it */
byte lastEpoch = 1;

#define CLAIM(c, p)   assert(c && (p))
#define CONSISTENT(i) (s[i].block0 == s[i].block1 || s[i].block0 == s[i].block1 + 1)
#define OWNS(i)       (s[i].state == OWNER)
#define C1            CLAIM(1, (first == RUNS) + OWNS(0) + OWNS(1) <= 1)
#define STEP(guard, action) :: d_step { (guard) -> action; C1 }

#define IDLE(i)       (s[i].state == STANDBY)
#define SAME(i)       (s[i].block0 == BLOCK0(moment) && s[i].block1 == BLOCK1(moment))
#define SYNCED        (s[0].reported && s[1].reported)

inline boot(i, epoch) {
  CLAIM(2, epoch > lastEpoch); lastEpoch = epoch;
  CLAIM(6, CONSISTENT(i));
  s[i].state = OWNER
}

#define SITE(i) \
  /* copying ahead, a block at a time */ \
           STEP(first == RUNS && IDLE(i) && !s[i].knows, s[i].block0 = BLOCK0(moment)) \
           STEP(first == RUNS && IDLE(i) && !s[i].knows, s[i].block1 = BLOCK1(moment)) \
  /* blocks that were on their way when the site ended */ \
           STEP(first == OFF && s[i].state != GONE && !OWNS(i) && s[i].state != INBOUND && (!s[i].knows || BREAK == 3), \
                s[i].block1 = BLOCK1(moment)) \
  /* R1 */ STEP(first == RUNS && IDLE(i) && (SAME(i) || BREAK == 1), \
                s[i].checkpoint = moment; s[i].kept0 = s[i].block0; s[i].kept1 = s[i].block1) \
  /* a move, whose verdict may outlast its source */ \
           STEP(first == RUNS && IDLE(i) && !s[i].knows && SAME(i), first = LEFT; s[i].state = INBOUND) \
           STEP(s[i].state == INBOUND, boot(i, firstEpoch + 1)) \
  /* X5, N3 */ \
           STEP(declared && !s[i].knows, s[i].knows = 1) \
  /* N2, R3 */ \
           STEP(s[i].knows && !s[i].reported && (s[i].state != INBOUND || BREAK == 6), \
                s[i].reported = 1; holder = (OWNS(i) -> i : holder)) \
  /* R2: a standby gives way to others only while its desktop can be found */ \
           STEP(IDLE(i) && (first == RUNS || OWNS(1 - i) || BREAK == 8), \
                CLAIM(7, first == RUNS || OWNS(1 - i) || decided); s[i].state = GONE) \
  /* R3: the operator's order */ \
           STEP(IDLE(i) && s[i].knows && s[i].checkpoint != NONE, \
                s[i].state = RESTORED; \
                if :: BREAK != 2 -> s[i].block0 = s[i].kept0; s[i].block1 = s[i].kept1 :: else fi) \
           STEP(s[i].state == RESTORED, s[i].state = CLAIMED; decided = 1) \
           STEP(IDLE(i) && s[i].knows, s[i].state = CLAIMED; s[i].discarding = 1; decided = 1) \
  /* R3: the registrar */ \
           STEP(s[i].state == CLAIMED && !s[i].granted && (SYNCED || BREAK == 5) && (holder == NONE || BREAK == 4), \
                holder = i; s[i].granted = (BREAK == 7 -> 2 : 1 + LEAD)) \
           STEP(s[i].state == CLAIMED && !s[i].granted && holder == 1 - i, s[i].state = STANDBY; s[i].discarding = 0) \
           STEP(s[i].state == CLAIMED && s[i].granted && !s[i].discarding, \
                CLAIM(6, s[i].block0 == BLOCK0(s[i].checkpoint) && s[i].block1 == BLOCK1(s[i].checkpoint)); boot(i, s[i].granted)) \
           STEP(s[i].state == CLAIMED && s[i].granted && s[i].discarding, \
                CLAIM(7, !OWNS(1 - i) && s[1 - i].state != INBOUND); s[i].state = GONE)

active proctype world() {
end:
  do
  STEP(first == RUNS && moment < WRITES, moment++)
  STEP(first == RUNS && firstEpoch < 3 && !declared, firstEpoch++; lastEpoch = firstEpoch)
  STEP(first == RUNS && !declared, first = OFF)
  STEP(!declared && (first != RUNS || HASTY), declared = 1)
  /* R4: it comes back, and asks before it runs anything */
  STEP(first == OFF && s[0].knows && s[1].knows, first = BACK)
  STEP(first == BACK && BREAK != 9, first = FENCED)
  STEP(first == BACK && (CUT || BREAK == 9), first = RUNS)
  SITE(0)
  SITE(1)
  od
}
