# Recovery commands among the random faults

A quarter of the simulation's seeds end in a calamity: a power cut from which one machine is late, the loss of two voters of five, or the loss of a site in a cutover.
An operator then gives `site recover`, `declare-lost` and `desktop recover` at random nodes, again and again and up to 5 s late, while desktops move and are copied ahead, and nodes and sites fall silent.

The world's usual checks stay on, and allow a loss only where a plan names it:

| Invariant | Check |
|---|---|
| One owner | As in any round. The lost site is off, as the manual demands |
| No last copy destroyed | A desktop that had a checkpoint when its site ended must come back. A power cut may set nothing aside |
| No unnamed loss | A recovered disk is exactly its checkpoint, and one that resumes from a doubt is exactly its pause. Only a desktop with two replicas on the lost voters may otherwise lose writes |

The round comes after a seed's others, so each seed still plays what it did before. The API's comparison of plans is not run: the operator accepts one kind of plan, and ignores any other.

The first 4,000 seeds found one bug, in [the fix for two forks from one index](bugs/forks-share-a-term.md).
