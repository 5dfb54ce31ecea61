/*
 * Replacing a replica of a standby (R5 of docs/dev/ownership.md). checkpoint_test.go lists the searches.
 *
 * Three of a site's four nodes are listed. Any node may be silent for any time, and miss checkpoints meanwhile.
 *
 * Flags
 *   BREAK  removes one rule; checkpoint_test.go names each
 *
 * Abstractions
 *   Checkpoint  A number that rises, and two blocks, each of which may rot at any node.
 *   Vetting     The keeper's questions, the spare's copy and the listing are one step.
 *   Left out    A removal, a loss and a cutover, after which a silent replica does lose its place.
 */
#ifndef BREAK
#define BREAK 0
#endif

#define CHECKPOINTS 2
#define BOTH        3

byte spare = 3;
byte latest;
byte kept[4];                /* each node's checkpoint, or zero */
byte sound[4];               /* and a bit for each of its blocks that is */
bit layers[4] = 1;
bit silent[4];
hidden byte best, blocks, any, n;

#define CLAIM(c, p)         assert(c && (p))
#define STEP(guard, action) :: d_step { (guard) -> action }
#define LISTED(i)           (spare != i)
#define ANSWERS(i)          (LISTED(i) && !silent[i])

/* The latest checkpoint of the nodes that answer, and which of its blocks any has sound. */
inline survey() {
  best = 0; blocks = 0; any = 0;
  for (n : 0 .. 3) {
    any = any || LISTED(n) && kept[n];
    if
    :: ANSWERS(n) && kept[n] > best -> best = kept[n]; blocks = sound[n]
    :: ANSWERS(n) && kept[n] == best -> blocks = blocks | sound[n]
    :: else
    fi
  }
}

inline copy() {
  kept[spare] = 0; sound[spare] = 0;
  for (n : 0 .. 3) {
    if
    :: ANSWERS(n) && kept[n] && (kept[n] == best || BREAK == 2) && !kept[spare] -> kept[spare] = kept[n]; sound[spare] = sound[n]
    :: ANSWERS(n) && kept[n] && kept[n] == kept[spare] && BREAK != 3 -> sound[spare] = sound[spare] | sound[n]
    :: else
    fi
  }
}

byte had, hadBlocks;
bit hadAny;

inline replace(i) {
  survey();
  if
  :: best || !silent[i] || BREAK == 4 ->
    had = best; hadBlocks = blocks; hadAny = any;
    if :: BREAK != 1 -> copy() :: else fi;
    CLAIM(7, layers[spare]);
    spare = i; kept[i] = 0; sound[i] = 0; layers[i] = 0;
    survey();
    CLAIM(7, best == had && blocks == hadBlocks && any == hadAny);
    had = 0; hadBlocks = 0; hadAny = 0
  :: else
  fi
}

#define NODE(i) \
  STEP(true, silent[i] = !silent[i]) \
  STEP(ANSWERS(i) && kept[i] < latest, kept[i] = latest; sound[i] = BOTH) \
  STEP(sound[i] == BOTH, sound[i] = 1) \
  STEP(sound[i] == BOTH, sound[i] = 2) \
  STEP(!silent[i], layers[i] = 1) \
  STEP(LISTED(i) && !silent[spare] && (layers[spare] || BREAK == 5), replace(i))

active proctype world() {
end:
  do
  STEP(latest < CHECKPOINTS, latest++)
  NODE(0)
  NODE(1)
  NODE(2)
  NODE(3)
  od
}
