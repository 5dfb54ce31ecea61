# A ledger that may be old

A forced ledger is known to be old. A restored one cannot be told from one that only lost its power, so both ask the other sites.

**What to ask.** A registrar may not have heard of the last move, so every site sends all its records. The name sync already pages, repeats and raises an alarm, so the review is one.

**What may happen meanwhile.**

| Option | Verdict |
|---|---|
| Boot nothing until all have answered | A site that is cut off must run its desktops |
| Run, move and announce freely, and sort twins out later | A stale copy has the higher epoch, so it would take the registrars' records and overwrite standbys |
| Run, and tell no other site until the name's registrars have answered | Tried for a restart, so that one dead site would not keep every desktop at a site that had a power cut. It [left a gap](bugs/restored-copy-moves-on.md) |
| The same, until all have answered | Chosen. After a mere restart an operator can end the wait |

Epochs are not lifted at every restart, since the gap of 2^20 is itself taken as a sign of a forced ledger. So a restored site may use an epoch again that no other site has heard of.
