# A ledger two versions behind only replays and upgrades

## The problem

Seven of the 89 bugs that 7abad894 listed needed a ledger in protocol version 3 or 4. A new rule holds only once every node of a site speaks its version, so one absent node kept a site under the old rules for good, on new daemons.
Each fix needed a second form for such a ledger, or was left undone. Outside the ledger, 43 conditions asked for its version.

## The options

| Option | Verdict |
|---|---|
| Fix each for the old versions | Nodes of the old release apply the same log, so those rules cannot change |
| Upgrade the ledger without its absent nodes, which could not talk to this release anyway | A node of 7abad894 may be following that log, and would not raise the version. The states would differ in silence |
| Refuse to open old data | Every release's data must open in one step |
| Check the version at each boot, move, copy and lease | That is the 43 conditions again, and the next feature forgets its own |
| **Leave the daemon as it is before its join** | Chosen |

Every part of a node already does nothing until the agent has joined, and the simulation tests that state at each restart. So one condition in `Agent.changed` withholds everything, including features that are yet to be written.
The daemon does join the ledger, since that is what upgrades it. Three things still run: Raft, the failure detector, and the orders that get rid of a dead node.

Commands can be queued before the ledger's version is known. So the proposer marks each as needing version 5, and the ledger's old check refuses it at every node alike. No rule in `apply` changed.

## Running desktops

A dormant daemon would leave its desktops paused until they failed over. So one that finds desktops beside an old ledger exits before it joins, and the last release can be put back with no reboot.
It decides at its first lease, or after 2 s, since peers that are two versions older give it none. Replaying the file once more at each start would have lengthened every restart's stall.

Refusing only if a peer speaks an older version would let a cluster whose daemons were all stopped keep its desktops' memory. That needs an upgrade from version 2 beside live processes of any release, so it was left out.

## Another site's ledger

7abad894 sends its ledger's version to no other site. But below 5 it answers a request for a lease without naming the asker. That answer used to count as a lease. It now grants none, and marks the site, so that both ends of a transfer refuse it with the cause.
What such a site does by itself is still that release's: it can recover a desktop without waiting. The upgrade steps therefore ask for version 5 everywhere first.

## The cost

- One dead node holds up its whole site after an upgrade that skips a release, until it is declared lost. So it does the other sites' boots, which wait for that site's answer after a restart.
- The simulation's daemons stood in for old ones by speaking a lower version. With the old paths deleted they cannot move a desktop under such a ledger, so the scripts that mixed versions 3 and 4 with the newest went, and the random ones now mix 5 with 6. Old data is tested with the real releases' archives.

## A wrong guess

An extra timer in every daemon's start shifted the simulation's random draws, and a test of an open bug then passed by luck: it reads a follower's ledger straight after a command. The timer is now set only beside adopted desktops.
