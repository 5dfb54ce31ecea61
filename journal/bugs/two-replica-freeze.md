# One fault in a cutover onto two replicas froze a desktop without limit

**Found by** the review of cf2d4c0.

**How it showed.** A site of three with a node down took moves. If its other peer crashed or got a slow disk between SEALED and OPEN, the source stayed paused, though both hosts were healthy.
The same held with three replicas when one had not sealed within 110 ms, since READY then went out without it.

**Cause.** After RELEASE the source resumes only on NO from every peer, and the destination runs only on a peer's OPEN. With one peer that can answer, that peer alone decides.

**Fix.** A running desktop is paused only for three replicas in step (X4), and READY waits for both peers (M4). The copying goes ahead meanwhile. Once it is done the keeper ends the session, so that the move holds no share of a link, and the move names the node that is down.
Three cases still go onto two. A stopped desktop has no freeze. A third replica that is up but ailing is the first of two faults, and one slow disk must not keep moves out of a site.
A move inside a site off a drained or ailing node has only its two hosts as replicas, and holding it back would turn a drain into reboots.

**Winning those moves back** was considered, and not kept.

| Rule | Against |
|---|---|
| With two replicas, the host's own NO releases the source | The model gives two owners: the peer has logged OPEN, and a poll that hears it says MOVED |
| The same, and only the host's OPEN gives MOVED | A host that ran and then lost its disk cannot be told from one that said NO, so either writes are lost or the desktop runs twice |
| The source's ledger settles that case | Not modelled. It is a second protocol, and cannot meet the goal: a peer that dies just after its OPEN leaves the desktop at a site with no quorum, where it stands still just as long |

**Cost.** A site of three takes no moves of running desktops while a node is down, which the last release promised. Its users go on working at their old site, over the WAN.
A peer that is slow but not yet known to ail costs attempts until it is, which a failed attempt hastens.

**Test.** `TestAMoveWaitsForAThirdReplicaAndSaysWhy`, `TestAPeerThatSealsLateCostsTheAttemptAndNotTheFreeze`, `TestAStoppedDesktopMovesOntoTwoReplicas` and `TestInsideASiteWithANodeDownOnlyADrainMovesADesktop` in the simulation.
