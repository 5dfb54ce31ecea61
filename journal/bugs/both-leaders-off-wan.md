# Two nodes that have both lost their WAN do not reach each other

**Open.**

**Found by** a developer, in a run with both sites' leaders off the WAN. A move took 27 s, where its dry run had said 0.5 s.

**Cause.** A [detour](../detours.md) has one third node, and this pair needs one at each end.

**What might fix it.** A third node could pass traffic on by its own detour. It must then not search on behalf of every knock, or two neighbours would keep each other looking for a dead node for ever. That has not been tried.

**Test.** `TestTwoNodesThatHaveBothLostTheirWANReachEachOther`.
