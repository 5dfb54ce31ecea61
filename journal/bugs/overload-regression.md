# An overloaded link has fewer trips on time than with 7abad894

**Open. Found by** [the last figures of release 6](../last-figures.md).

**How it shows.** With half as many commuters again, 88.5% of trips are on time, where 7abad894 had 93.1%.

**Cause.** `missedWeights` rise too steeply for a link that cannot serve everybody.

**Tried.** Weights that rise by a tenth for each late trip gave 92.3%. Nobody has tried to use those only on an overloaded link.

**Test.** None. The figure is from a simulated month, and no small case has been made.
