# The uplink's tests failed now and then

**Found by** a run of the [work that was set aside](../set-aside-work.md), on a machine with a load of 99.

**Cause.** The tests were wrong. Their flows send nothing, and a flow that has not used its grant for 200 ms is offered only half of the link. So each wait for a whole link's rate passed only inside that window.

**Fix.** While a test waits, it keeps making its flows forget their idleness, so the rates that it waits for are steady ones.
