# One fault in a cutover onto two replicas froze a desktop without limit

**Found by** the review of cf2d4c0.

**How it showed.** A site of three with a node down took moves. If its other peer crashed or got a slow disk between SEALED and OPEN, the source stayed paused, though both hosts were healthy.
The same held with three replicas when one had not sealed within 110 ms, since READY then went out without it.

**Cause.** After RELEASE the source resumes only on NO from every peer, and the destination runs only on a peer's OPEN. With one peer that can answer, that peer alone decides.

**Fix.** A running desktop is paused only for three replicas in step (X4), and READY waits for both peers (M4). The copying goes ahead meanwhile. Once it is done the keeper ends the session, so that the move holds no share of a link, and the move names the node that is down.
Three cases still go onto two. A stopped desktop has no freeze. A third replica that is up but ailing is the first of two faults, and one slow disk must not keep moves out of a site.
A move inside a site off a drained or ailing node has only its two hosts as replicas, and holding it back would turn a drain into reboots.

That took every move of a running desktop from a site of three with a node down. [The rules for a pair](../pairs.md) won back those from other sites.

**Cost.** With a node of three down, a running desktop moves inside its site only for a drain, and to it from a site in protocol version 2 not at all.
A peer that is slow but not yet known to ail costs attempts until it is, which a failed attempt hastens.

**Test.** `TestNoFaultAtTheOnlyPeerStretchesAFreeze`, `TestThePeersOpenIsNoVerdictForAPair`, `TestAMoveFromTheLastReleaseWaitsForAThirdReplicaAndSaysWhy`, `TestAPeerThatSealsLateCostsTheAttemptAndNotTheFreeze`, `TestAStoppedDesktopMovesOntoTwoReplicas` and `TestInsideASiteWithANodeDownOnlyADrainMovesADesktop` in the simulation.
