# Moves onto two replicas, won back

[Mending a long freeze](bugs/two-replica-freeze.md) had cost a site of three all moves of running desktops while a node was down. With one peer, that peer's NO was the only word that could release the source.

The host has to be able to give up on its peer, and say NO itself. But the peer may have logged OPEN by then. If the host later loses its disk, the destination cannot tell a host that said NO from one that ran.

| Rule | Result |
|---|---|
| The host's NO resumes the source | The model gives two owners: a poll hears the peer's OPEN, and says MOVED |
| The same, and only the host's OPEN gives MOVED | A host that ran and then lost its disk looks like one that said NO, so the desktop goes back in time |
| The host runs on RELEASE without its peer | Not modelled. A host that dies after READY would then hold the source, which today it does not |
| The source's ledger decides that one case | Kept, as P1 to P3 of docs/ownership.md |

The source is the third voter that the destination lacks. It resumes on the host's NO only through an entry of its ledger, and the destination believes the peer alone only after another entry, which excludes the first.
At first the host could give up only on its peer. A tester then froze a desktop for 3 s with a slow sync at the host itself, so the host now gives up on both, and its own OPEN proves as little as its peer's.
That costs a commit in a freeze that has already met its one fault, and nothing in one that succeeds.

## What the model shows

With `PAIRED=1` all claims hold for any number of faults. CI runs searches with up to two.
A new search stops the only peer for good at any step, and the destination's ledger with it. The desktop runs in every end state with these rules, and not without them.
Each of four parts gives a counterexample when it is removed: either replica's OPEN alone, a withdrawal after ceding, and an unlisted host's NO.
The model has no time, so the simulation checks the 500 ms, with five faults at six steps.

## What is left

- A peer that fails just after its OPEN leaves the desktop at a site with two of three nodes down, where it stands still like that site's others. The last release did the same.
- If the source's site is lost while OPEN is logged and no run is known, the verdict is STAYED, since the desktop may have gone on elsewhere. No write of the new host was acknowledged then. That case is not in the model.
- Inside a site with a node down, the two replicas are the two hosts and there is no third party. Those moves still wait, but for a drain's.
