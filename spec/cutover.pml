/*
 * Driftdesk's cutover, settlement and failover. Labels (M1, S2, ...) are the rules of docs/dev/ownership.md.
 *
 * cutover_test.go lists the searches and runs them:  go test -tags external ./spec
 * To see a counterexample, in an empty folder:
 *   spin FLAGS -a cutover.pml && gcc -DSAFETY -DNOREDUCE -o pan pan.c && ./pan; spin FLAGS -t -p cutover.pml
 *
 * Flags
 *   N            attempts: 1, or 2 for a retry with the first attempt's messages still about
 *   INSIDE       1 for a move inside a site, where node 1 is the source's host (X1)
 *   REPLICAS     of an attempt: 3, or 2 (X4)
 *   PAIRED       1 for two replicas by the rules P1 to P3, which let the host's NO end a freeze
 *   PEER_FAULT   1 makes the only fault a peer that stops for good, and checks that the freeze ends without it
 *   UNAIDED      1 stops that peer before any NO, and checks that the freeze ends with no poll and no verdict
 *   FAULTS       restarts of nodes and of daemons (X2), damaged copies and lost nodes (X5); unset, any number
 *   LOSSES       how many of those may cost a disk or part of one
 *   HOST_FAULTS  0 spares the hosts' machines and leases, but not their daemons: memory must then survive
 *   HASTY        1 lets an operator declare lost what is still running
 *   SITE_LOSS    1 lets the destination's site end for good (X5)
 *   ONWARD       0 keeps the desktop from moving on to a third site
 *   MISSES       1 lets the tracker miss a write, so that a last delta is wrong until the source has read all of the memory
 *   BEYOND       1 checks only what must hold beyond C3's limit: C1, and that an empty disk never boots
 *   CYCLES       looks for an endless run without faults, the other half of C5
 *   BREAK        removes one rule; cutover_test.go names each
 *
 * Abstractions
 *   Network  A message is a flag that stays set, so it arrives late, often, or never.
 *            That covers loss, reordering, partitions and paused nodes.
 *   Time     None. Every timer may fire at any moment, so C4 is not checked here.
 *   Lease    HELD, REVOKED, then EXPIRED. The holder may run until EXPIRED and a successor waits
 *            for it. A lapse without revocation only delays a host, which the network covers.
 *   Ledger   Atomic, and never loses a committed entry. L3 and "site recover" are not checked.
 *            A replica, and the node that counts answers, may act on an old view of it.
 *   Disk     A position. A copy by hash tree is one step, and so is a boot with its first record.
 *            Any sync may be put off for as long as others can act, which covers slow disks.
 *   Scope    One desktop, one write and one failover. Another site's replicas are not modelled.
 */
#ifndef N
#define N 1
#endif
#ifndef INSIDE
#define INSIDE 0
#endif
#ifndef PAIRED
#define PAIRED 0
#endif
#ifndef REPLICAS
#define REPLICAS (3 - PAIRED)
#endif
#ifndef PEER_FAULT
#define PEER_FAULT 0
#endif
#ifndef UNAIDED
#define UNAIDED 0
#endif
#ifndef LOSSES
#define LOSSES 1
#endif
#ifndef HOST_FAULTS
#define HOST_FAULTS 1
#endif
#ifndef HASTY
#define HASTY 0
#endif
#ifndef SITE_LOSS
#define SITE_LOSS 0
#endif
#ifndef ONWARD
#define ONWARD (!INSIDE)
#endif
#ifndef MISSES
#define MISSES 0
#endif
#ifndef BEYOND
#define BEYOND 0
#endif
#ifndef BREAK
#define BREAK 0
#endif
#ifdef FAULTS
byte faults;
#define MAY_FAULT   faults < FAULTS
#define COUNT_FAULT faults++
#else
#define MAY_FAULT   true
#define COUNT_FAULT skip
#endif

mtype = { HELD, REVOKED, EXPIRED,                       /* leases */
          IDLE, READY, ASKED, LOGGED, WAITING,          /* destination's host */
          PAUSED, RELEASED, ADOPTED, RUN, DEAD,         /* source's host; both */
          UNKNOWN, PREPARED, MOVED, STAYED, FORGOTTEN } /* the destination ledger's record */

/* Positions, in the order in which a failover ranks them. */
#define EMPTY     0          /* or below the floor */
#define IMAGE     1          /* the disk at the pause */
#define SRC_WRITE 2          /* by a source that has resumed, inside a site */
#define AT_OPEN   3          /* only under BREAK 15 */
#define DST_WRITE 4

/* The destination's nodes: 0 is the host, 1 and 2 are its peers. Sets of nodes are bit masks. */
#define B(r)      (1 << r)
#define IN(s, r)  ((s & B(r)) != 0)
#define SIZE(s)   ((s & 1) + ((s >> 1) & 1) + ((s >> 2) & 1))
#define ALL       7
#define VOTERS    (REPLICAS == 3 -> ALL : 3)
#define PEERS     (VOTERS & 6)
#define HOSTS     (INSIDE -> 3 : 1)

/* Q1. A lost node has answered, as an unlisted and empty disk (X5). */
#define MOST(set, s)   (SIZE((set & (s))) >= (BREAK == 21 -> 1 : SIZE(set) - 1))
#define AS_LISTED(s)   (BREAK == 25 -> s | lost : s)
#define AS_PRESENT(s)  (BREAK == 26 -> s : s | lost)
#define QUORUM(set, listed, any) \
  (MOST(set, (BREAK == 8 -> any : AS_LISTED(listed))) || (BREAK != 9 && (AS_PRESENT(any) & set) == set))

#define EPOCH(a) (a + 2)     /* the first run has epoch 1 */
#define NONE     255

typedef Attempt {
  mtype record = UNKNOWN;    /* destination's ledger */
  mtype host = IDLE;         /* destination's host, in memory */
  unsigned opened : 3;       /* on disk: has logged OPEN */
  unsigned barred : 3;       /* in memory: has said NO, or is a witness */
  /* messages */
  bit prepare, delta, ready, release, open, moved, stayed;
  unsigned sealed : 3;
  unsigned openAcks : 3;
  bit has;                   /* a replica reports OPEN to its ledger */
  bit unsure;               /* paired: one does, and does not know that the host has run */
  bit ceded;               /* paired, in the source's ledger: it will not close the attempt on the host's NO */
  bit abandon;               /* the source's host reports resuming to its ledger */
  unsigned noListed : 3;     /* NO, from a listed replica */
  unsigned noAny : 3;        /* NO, from any */
  unsigned noMistaken : 3;   /* NO, from an unlisted replica, that the counter takes for listed (BREAK 24) */
  bit checked;               /* the source's host has read all of the paused memory, and found it as it was sent */
  /* history */
  bit wrong;                 /* the last delta lacks a write that the tracker missed */
  bit stale                  /* the source ran after this attempt's pause */
}
Attempt t[N];

/* Source */
byte armed;                  /* ledger: attempts begun */
byte pending = NONE;         /* ledger: the open attempt */
bit gone;                    /* ledger: closed as MOVED */
unsigned kept : 2;           /* ledger: attempts closed as STAYED */
mtype srcLease = HELD;
mtype src = RUN;             /* the first host */
byte srcAttempt = NONE;      /* the attempt that it has paused for, or may */
bit srcBooted;               /* its successor runs, at another site than the destination's */

/* Destination's site */
byte pos[3];                 /* on disk */
byte highest;                /* ledger: highest attempt epoch seen */
byte members = (INSIDE -> ALL : VOTERS); /* ledger: the disk's replicas */
byte listed = (INSIDE -> ALL : 0);       /* ledger: those in the incarnation named, with their copies whole */
unsigned lost : 3;           /* ledger: declared lost */
unsigned dead : 3;           /* off for good */
unsigned damaged : 3;        /* wiped and unlisted in the incarnation that was listed (BREAK 24) */
unsigned fenced : 3;         /* their view of the ledger has the failover's epoch */
bit siteDead;
mtype dstLease = HELD;
byte write;                  /* message: the position of the one write */
bit spilled;                 /* its host has it in a file that dies with the machine, and not yet on disk */
unsigned writeAcks : 3;      /* message: the peers that have synced it */
unsigned readListed : 3;     /* failover: who has answered */
unsigned readAny : 3;
byte best, bestNode;         /* failover: the newest disk among the answers */
bit booted;                  /* a successor runs at this site */
bit onward;                  /* the desktop runs at a third site */
byte losses;

/* History */
byte lastEpoch = 1;
bit dstRan, acked;

#if N == 1
#define EACH(M) M(0)
#define SUM(M)  M(0)
#else
#define EACH(M) M(0) M(1)
#define SUM(M)  (M(0) + M(1))
#endif
#define SRC_RUNS       (src == RUN && srcLease != EXPIRED)
#define DST_RUNS(a)    (t[a].host == RUN && dstLease != EXPIRED)
#define RESUMED(a, r)  (r == 0 && (t[a].host == LOGGED || t[a].host == RUN))
#define OWNS(a)        (t[a].record == MOVED || (t[a].record == FORGOTTEN && t[a].moved))
#define OWNS_STALE(a)  (OWNS(a) && (t[a].stale || t[a].wrong))
#define IS_OPEN(a)     (t[a].record == PREPARED)
#define RUNNING        (SRC_RUNS + srcBooted + SUM(DST_RUNS) + booted + onward)

/* The number in front names the claim in pan's report. */
#define CLAIM(c, p)  assert(c && (p))
#define WITHIN(c, p) CLAIM(c, BEYOND || siteDead || (p))
#define C1           CLAIM(1, RUNNING <= 1)
#define C2(e)        WITHIN(2, e > lastEpoch); lastEpoch = e
#define C3_SOURCE    WITHIN(3, !dstRan)        /* the source's state is the newest */
#define C3_WRITE     WITHIN(3, !(booted && acked) || best == write); CLAIM(3, !booted || best != EMPTY)
#define C3_READ      WITHIN(3, !(acked && OWNER_RUNS) || HELD_AT(WRITER) == write)
#define C5_MEMORY    WITHIN(5, HOST_FAULTS || !(srcBooted || booted))
/* When nothing but a fault can happen, the desktop runs and its write is acknowledged, unless it ended with its site. */
#define MAY_WRITE    (SUM(DST_RUNS) || (INSIDE && SRC_RUNS && armed == N))
#define C5           CLAIM(5, BEYOND || (siteDead && gone) || (RUNNING == 1 && (acked || !MAY_WRITE || PEER_FAULT)))

/* Acknowledgements that nobody waits for are never read again, so clearing them only saves states. */
#define DROP_ACKS(a) t[a].openAcks = (t[a].host == ASKED -> t[a].openAcks : 0);
#define AWAITS_ACKS  (!acked && OWNER_RUNS)
#define TIDY         DROP_ACKS(0) DROP_ACKS(N-1) writeAcks = (AWAITS_ACKS -> writeAcks : 0)

#define STEP(guard, action) :: d_step { (guard) -> action; TIDY; C1; C3_WRITE; C3_READ; C5_MEMORY }
#define HERE(guard, action)  STEP(!siteDead && (guard), action)
/* A site that has only two replicas has only two voters up. */
#define LEDGER(guard, action) HERE(!UNAIDED && !(PEER_FAULT && REPLICAS == 2 && dead != 0) && (guard), action)
#define AT(r, guard, action) HERE(!IN(dead, r) && (guard), action)

#define MARK_STALE(a) t[a].stale = t[a].delta;
inline resumeSource() {
  src = RUN; srcAttempt = NONE;
  if
  :: srcLease != EXPIRED -> C3_SOURCE; WITHIN(2, lastEpoch == 1); EACH(MARK_STALE) skip
  :: else
  fi
}
inline sayNo(a, r) {
  t[a].noAny = t[a].noAny | B(r);
  t[a].noListed = t[a].noListed | (listed & B(r));
  t[a].noMistaken = t[a].noMistaken | (damaged & B(r));
  t[a].barred = t[a].barred | B(r);
  t[a].host = (r != 0 || RESUMED(a, r) -> t[a].host : (t[a].host == ASKED || t[a].host == WAITING -> WAITING : DEAD))
}
inline accept(a) {
  highest = EPOCH(a); t[a].record = PREPARED; dstLease = HELD; damaged = 0
}
inline closeSource(a, asMoved) {
  pending = NONE; gone = asMoved; kept = kept | (asMoved -> 0 : B(a)); t[a].abandon = 0;
  if :: asMoved && src != RUN -> src = DEAD; srcAttempt = NONE; srcLease = EXPIRED :: else fi
}
/* What this clears is never read again, so clearing it only saves states. */
inline verdict(a, v) {
  t[a].record = v; t[a].moved = (v == MOVED); t[a].stayed = (v == STAYED);
  t[a].has = 0; t[a].unsure = 0; t[a].noAny = 0; t[a].noMistaken = 0; t[a].noListed = t[a].noListed & (PEERS | PAIRED); t[a].sealed = 0;
  if
  :: v == MOVED -> t[a].opened = 0; t[a].barred = 0; t[a].open = 0; t[a].openAcks = 0
  :: v == STAYED && !INSIDE -> pos[0] = EMPTY; pos[1] = EMPTY; pos[2] = EMPTY; listed = VOTERS; dstLease = HELD
  :: else
  fi;
  if :: INSIDE -> closeSource(a, t[a].moved) :: else fi
}
inline logOpen(a, r) {
  t[a].opened = t[a].opened | B(r);
  pos[r] = (BREAK == 15 && pos[r] < AT_OPEN -> AT_OPEN : pos[r])
}

#define NOS(a)     (BREAK == 12 -> t[a].noListed | t[0].noListed : t[a].noListed)
#define CHECKED(a) (!MISSES || t[a].checked || BREAK == 40 || (BREAK == 41 && t[0].checked))
#define CLOSED(a)  (armed > a && pending != a)
#define MAY_OPEN   (pending == NONE && !gone && srcLease == HELD && src == RUN && srcAttempt == NONE)

#define SOURCE(a) \
  /* M1 */ STEP(armed == a && MAY_OPEN && (!INSIDE || (listed & VOTERS) == VOTERS), \
                armed++; pending = a; srcAttempt = a; \
                if :: INSIDE -> accept(a) :: else -> t[a].prepare = 1 fi) \
  /* M3 */ STEP(src == RUN && srcAttempt == a && t[a].record != UNKNOWN, src = PAUSED; t[a].delta = 1) \
           STEP(MISSES && src == RUN && srcAttempt == a && t[a].record != UNKNOWN, src = PAUSED; t[a].delta = 1; t[a].wrong = 1) \
           STEP(MISSES && src == PAUSED && srcAttempt == a && !t[a].wrong && !t[a].checked, t[a].checked = 1) \
  /* M5: release, or abandon */ \
           STEP(src == PAUSED && srcAttempt == a && t[a].ready && CHECKED(a), src = RELEASED; t[a].release = 1) \
           STEP((src == RUN || src == PAUSED) && srcAttempt == a, t[a].abandon = 1; resumeSource()) \
  /* M8 */ STEP(src == RELEASED && srcAttempt == a && \
                ((NOS(a) & PEERS) == PEERS || (BREAK == 10 && IN(t[a].noAny, 0)) || BREAK == 11), \
                t[a].abandon = 1; resumeSource()) \
           STEP((src == RELEASED || src == ADOPTED) && srcAttempt == a && (IN(kept, a) || (BREAK == 19 && src == ADOPTED)), \
                resumeSource()) \
  /* S4 */ STEP(!INSIDE && pending == a && (t[a].abandon || t[a].stayed), closeSource(a, 0)) \
           STEP(!INSIDE && pending == a && t[a].moved, closeSource(a, 1)) \
           STEP(INSIDE && pending == a && t[a].abandon, verdict(a, STAYED)) \
  /* P2 */ STEP(PAIRED && pending == a && src == RELEASED && IN((BREAK == 37 -> t[a].noAny : t[a].noListed), 0) && (!t[a].ceded || BREAK == 36), \
                closeSource(a, 0)) \
  /* P3 */ STEP(PAIRED && pending == a && t[a].unsure && !t[a].ceded && !PEER_FAULT, t[a].ceded = 1) \
  /* X5: the site is declared lost */ \
           STEP(pending == a && (siteDead || (SITE_LOSS && HASTY)) && !(onward && BREAK != 28), closeSource(a, 0)) \
           STEP(pending == a && siteDead && onward && BREAK != 28, closeSource(a, 1))

#define DESTINATION(a) \
  /* M2 */ HERE(t[a].prepare && highest < EPOCH(a) && !SUM(IS_OPEN) && !OWNS(0) && ((dead | lost) & VOTERS) == 0, \
                accept(a); listed = VOTERS) \
  /* M4 */ AT(0, t[a].delta && IS_OPEN(a) && t[a].host == IDLE && (t[a].sealed != 0 || BREAK == 23), \
                pos[0] = (pos[0] > IMAGE -> pos[0] : IMAGE); t[a].host = READY; t[a].ready = 1; t[a].sealed = 0) \
  /* M6 */ AT(0, t[a].release && t[a].host == READY, \
                t[a].host = ASKED; t[a].open = 1; t[a].opened = t[a].opened | (BREAK == 2)) \
           AT(0, t[a].host == ASKED && t[a].openAcks != 0, logOpen(a, 0); t[a].host = LOGGED) \
  /* P1: a pair's host may give up on its own sync too, which goes on */ \
           AT(0, PAIRED && t[a].host == ASKED && t[a].openAcks != 0 && IS_OPEN(a), logOpen(a, 0); sayNo(a, 0)) \
           AT(0, t[a].host == ASKED && SIZE(t[a].openAcks) >= (BREAK == 33 -> 1 : 2), t[a].host = LOGGED) \
  /* M6, S2 */ \
           AT(0, t[a].host == LOGGED || ((t[a].host == ASKED || t[a].host == WAITING) && OWNS(a)), \
                t[a].host = RUN; \
                if :: dstLease != EXPIRED -> C2(EPOCH(a)); WITHIN(3, !t[a].stale && !t[a].wrong); dstRan = 1 :: else fi) \
  /* P3 */ LEDGER(IS_OPEN(a) && t[a].unsure && (t[a].ceded || pos[0] == DST_WRITE || pos[1] == DST_WRITE || BREAK == 35), verdict(a, MOVED)) \
           LEDGER(PAIRED && IS_OPEN(a) && t[a].unsure && IN(kept, a), verdict(a, STAYED)) \
  /* S2 */ LEDGER(IS_OPEN(a) && (t[a].has || (BREAK == 3 && t[a].ready)), verdict(a, MOVED)) \
           LEDGER(IS_OPEN(a) && QUORUM(VOTERS, (t[a].noListed | t[a].noMistaken), t[a].noAny), verdict(a, STAYED)) \
  /* S3 */ HERE(t[a].prepare && !t[a].stayed && (t[a].record == UNKNOWN || t[a].record == FORGOTTEN), \
                highest = (BREAK == 5 || highest > EPOCH(a) -> highest : EPOCH(a)); t[a].stayed = 1) \
           HERE(!INSIDE && t[a].record == MOVED && (CLOSED(a) || (BREAK == 6 && onward)), t[a].record = FORGOTTEN) \
  /* D1 */ AT(0, DST_RUNS(a) && !write && TAKES(0, DST_WRITE), spilled = 1; write = DST_WRITE) \
           AT(0, t[a].host == RUN && write == DST_WRITE && ON_TWO && !acked, acked = 1) \
  /* L2 */ HERE(OWNS(a) && !onward && dstLease == HELD && (t[a].host == DEAD || IN(lost, 0)), dstLease = REVOKED) \
  /* a completed move to a third site */ \
           AT(0, ONWARD && OWNS(a) && dstLease == HELD && t[a].host == RUN, \
                t[a].host = DEAD; onward = 1; C2(EPOCH(a) + 1)) \
  VOTER(a, 0) VOTER(a, 1) VOTER(a, 2) PEER(a, 1) PEER(a, 2)

/* M7: the other peer has waited for OPEN in vain too. */
#define SECONDED(a, r) (t[a].release && IN(PEERS, r) && (((dead | t[a].opened) & PEERS) == 0 || BREAK == 39))

#define VOTER(a, r) \
  /* M7, S1 */ \
           AT(r, IN(VOTERS, r) && (!UNAIDED || SECONDED(a, r)) && IS_OPEN(a) && !IN(t[a].noAny, r) && (!RESUMED(a, r) || BREAK == 34) && \
                 (!IN(t[a].opened, r) || (BREAK == 18 && IN(t[a].barred, r))), sayNo(a, r)) \
  /* S1 */ AT(r, IS_OPEN(a) && !t[a].has && ((IN(t[a].opened, r) && (!PAIRED || (r == 0 && BREAK == 38))) || RESUMED(a, r)), t[a].has = 1) \
           AT(r, IS_OPEN(a) && !t[a].unsure && PAIRED && IN(t[a].opened, r), t[a].unsure = 1)

#define PEER(a, r) \
  /* M4 */ AT(r, IN(PEERS, r) && t[a].delta && IS_OPEN(a) && t[a].host == IDLE && !IN((t[a].sealed | t[a].barred), r) && BREAK != 23, \
                pos[r] = (pos[r] > IMAGE -> pos[r] : IMAGE); t[a].sealed = t[a].sealed | B(r)) \
           AT(r, IN(PEERS, r) && t[a].ready && IS_OPEN(a) && !IN(t[a].barred, r) && pos[r] < IMAGE && BREAK != 23, pos[r] = IMAGE) \
  /* M6 */ AT(r, IN(PEERS, r) && t[a].open && !IN(t[a].opened, r) && (!IN(t[a].barred, r) || (BREAK == 13 && IN(listed, r))), \
                logOpen(a, r); t[a].openAcks = t[a].openAcks | B(r)) \
           AT(r, t[a].host == ASKED && !IN(t[a].openAcks, r) && IN(t[a].opened, r) && IN(listed, r), t[a].openAcks = t[a].openAcks | B(r))

/* The disk's owner is the destination's host, or inside a site the source's until MOVED. */
#define SRC_OWNS    (INSIDE && !gone)
#define OWNER       (SRC_OWNS -> 1 : 0)
#define OWNER_LEASE (SRC_OWNS -> srcLease : dstLease)
#define OWNER_RUNS  (SRC_OWNS -> src == RUN : t[0].host == RUN || t[N-1].host == RUN)
#define SETTLED     (SRC_OWNS -> pending == NONE : SUM(OWNS) && !onward)
#define RECOVERING  (SETTLED && OWNER_LEASE != HELD && !booted)
#define WRITER      (write == SRC_WRITE -> 1 : 0)
#define HELD_AT(r)  (spilled && r == WRITER -> write : pos[r])
#define ON_TWO      (SIZE(writeAcks) + (pos[WRITER] == write || BREAK == 31) >= 2)
#define TAKES(r, w) (!IN(fenced, r) && !(BREAK == 16 && w == SRC_WRITE && IN(t[0].opened, r)))

#define REPLICA(r) \
  /* D1 */ AT(r, write && r != WRITER && pos[r] < write && TAKES(r, write) && (IN(listed, r) || (BREAK == 22 && !IN(members, r))), \
                pos[r] = write; writeAcks = writeAcks | B(r)) \
           AT(r, write && r != WRITER && pos[r] == write && AWAITS_ACKS && !IN(writeAcks, r) && TAKES(r, write) && IN(listed, r), \
                writeAcks = writeAcks | B(r)) \
  /* D2 */ AT(r, SETTLED && OWNER_LEASE == HELD && OWNER_RUNS && r != OWNER && !IN((listed | lost), r), \
                pos[r] = HELD_AT(OWNER); members = members | B(r); listed = listed | B(r); damaged = damaged & ~B(r)) \
  /* D3 */ AT(r, RECOVERING && IN(members, r) && !IN((readAny | lost), r), \
                bestNode = (readAny == 0 || pos[r] > best -> r : bestNode); best = (pos[r] > best -> pos[r] : best); \
                readAny = readAny | B(r); readListed = readListed | (listed & B(r)); \
                fenced = fenced | (BREAK == 14 -> 0 : B(r))) \
  /* X5 */ HERE(IN(dead, r) && !IN(lost, r) && !PEER_FAULT, lost = lost | B(r)) \
           AT(r, IN(lost, r), endNode(r); dead = dead | B(r))

/* What a node has sent in an attempt may be lost for good. */
#define UNSEND(a) \
  t[a].noListed = t[a].noListed & ~B(r); t[a].noAny = t[a].noAny & ~B(r); t[a].has = 0; t[a].unsure = 0; \
  t[a].openAcks = t[a].openAcks & ~B(r); t[a].abandon = (INSIDE && r == 1 -> 0 : t[a].abandon);

/* Whoever joins after an attempt was opened is only its witness (X2). */
inline witness(a, n) {
  t[a].barred = (t[a].record == UNKNOWN || OWNS(a) -> 0 : (BREAK == 17 && IN(listed, n) -> t[a].barred & ~B(n) : t[a].barred | B(n)))
}
inline endProcess(a, n) {
  witness(a, n); t[a].host = (n == 0 && t[a].record != UNKNOWN -> DEAD : t[a].host)
}
/* An assignment is refused if its host has restarted or been unlisted since it was read (D3). */
inline dropReadings(n) {
  if
  :: !booted && readAny != 0 && bestNode == n && BREAK != 29 -> readAny = 0; readListed = 0; best = 0; bestNode = 0
  :: else
  fi
}
inline endNode(n) {
  endProcess(0, n); endProcess(N-1, n); dropReadings(n); damaged = damaged & ~B(n); spilled = spilled && n != WRITER;
  if :: INSIDE && n == 1 -> src = DEAD; srcAttempt = NONE :: else fi
}
inline restartSourceDaemon() {
  srcAttempt = (src == RUN -> NONE : srcAttempt);
  src = (src == PAUSED || src == RELEASED -> ADOPTED : src)
}
#define ADOPT(a) \
  witness(a, r); \
  t[a].host = (r != 0 || t[a].record == UNKNOWN || t[a].host == RUN || t[a].host == DEAD -> t[a].host : \
               (t[a].host == IDLE -> DEAD : WAITING));
#define UNLOG(a) t[a].opened = t[a].opened & ~B(r);

#define MAY_LOSE_PROCESS (HOST_FAULTS || !IN(HOSTS, r))
#define MAY_LOSE_DISK    (losses < LOSSES && MAY_LOSE_PROCESS)

active proctype world() {
  byte r;
  pos[0] = (INSIDE -> IMAGE : EMPTY); pos[1] = pos[0];
  do
  :: atomic { r == 0 ->   /* always true: one step of the protocol */
       if
       EACH(SOURCE)
       EACH(DESTINATION)
       REPLICA(0) REPLICA(1) REPLICA(2)
       /* D1, by a source inside the site */
       AT(1, INSIDE && SRC_RUNS && armed == N && srcAttempt == NONE && !write && TAKES(1, SRC_WRITE), spilled = 1; write = SRC_WRITE)
       AT(1, src == RUN && write == SRC_WRITE && ON_TWO && !acked, acked = 1)
       /* D1: the host's own sync, which no failover waits for */
       HERE(spilled && !IN(fenced, WRITER), pos[WRITER] = write; spilled = 0)
       /* D3, D4 */
       HERE(RECOVERING && OWNER_LEASE == EXPIRED && readAny != 0 && QUORUM(members, readListed, readAny) && (best != EMPTY || BREAK == 27),
            C2(armed + 2); WITHIN(3, (SRC_OWNS -> !dstRan : !SUM(OWNS_STALE)));
            best = pos[bestNode]; bestNode = 0; readAny = 0; readListed = 0; booted = 1; dstRan = !SRC_OWNS)
       /* D3 at another site, held back by the open attempt */
       STEP(!INSIDE && srcLease == EXPIRED && !srcBooted && !gone && (pending == NONE || BREAK == 4),
            WITHIN(2, armed + 2 > lastEpoch); lastEpoch = armed + 2; C3_SOURCE; srcBooted = 1; EACH(MARK_STALE) skip)
       /* L2 */
       STEP(srcLease == HELD && (src == DEAD || (INSIDE && IN(lost, 1))), srcLease = REVOKED)
       STEP(srcLease == REVOKED, srcLease = EXPIRED)
       STEP(dstLease == REVOKED, dstLease = EXPIRED)
       :: else -> C5; break
       fi
     }
  :: atomic { r == 0 ->   /* always true: one fault */
       if
       /* A ledger gives up on a host that is only slow. */
       STEP(HOST_FAULTS && srcLease == HELD, srcLease = REVOKED)
       HERE(HOST_FAULTS && dstLease == HELD && (SUM(IS_OPEN) || SUM(OWNS)) && !onward, dstLease = REVOKED)
       STEP(BREAK == 7 && dstLease == EXPIRED, dstLease = HELD)
       STEP(PEER_FAULT && dead == 0 && SUM(IS_OPEN) && !(UNAIDED && t[0].noAny != 0), dead = B(1))
       STEP(SITE_LOSS && !siteDead, siteDead = 1; dstLease = EXPIRED; booted = 0)
       /* The source's host crashes, or only its daemon. Its report may be lost with it. */
       STEP(!INSIDE && HOST_FAULTS && src != DEAD, src = DEAD; srcAttempt = NONE)
       STEP(!INSIDE && srcAttempt != NONE && src != ADOPTED && MAY_FAULT, restartSourceDaemon(); COUNT_FAULT)
       STEP(!INSIDE && pending != NONE && t[pending].abandon, t[pending].abandon = 0)
       :: MAY_FAULT && !siteDead && !booted && !onward && (INSIDE || SUM(IS_OPEN) || SUM(OWNS)) ->
          if :: r = 0 :: r = 1 :: r = 2 fi;
          if
          :: IN((dead | lost | ~members), r)
          :: else ->
             if
             :: d_step {                                    /* its daemon restarts (X2) */
                  EACH(ADOPT) fenced = (BREAK == 20 -> fenced & ~B(r) : fenced); spilled = spilled && !(BREAK == 32 && r == WRITER);
                  if :: INSIDE && r == 1 -> restartSourceDaemon() :: else fi
                }
             :: d_step { MAY_LOSE_PROCESS ->                /* it restarts */
                  listed = (BREAK == 1 -> listed : listed & ~B(r)); endNode(r)
                };
                if                                          /* perhaps on an old or empty disk */
                :: skip
                :: losses < LOSSES ->
                   losses++;
                   if :: pos[r] = EMPTY :: pos[r] > IMAGE -> pos[r] = IMAGE :: skip fi;
                   if :: EACH(UNLOG) skip :: pos[r] != EMPTY fi
                fi
             :: d_step { MAY_LOSE_DISK ->                   /* its copy is damaged, unlisted and wiped (D5) */
                  endNode(r); damaged = damaged | (BREAK == 24 -> listed & B(r) : 0);
                  listed = (BREAK == 30 -> listed : listed & ~B(r)); pos[r] = EMPTY; EACH(UNLOG) losses++
                }
             :: d_step { MAY_LOSE_DISK -> endNode(r); dead = dead | B(r); losses++ }
             :: d_step { MAY_LOSE_DISK && HASTY -> lost = lost | B(r); dropReadings(r); losses++ }
             fi;
             if :: skip :: d_step { EACH(UNSEND) skip } fi;
             COUNT_FAULT
          fi;
          r = 0
       :: else
       fi
     }
#ifdef CYCLES
     ; progress: skip
#endif
  od
}
