# `TestAFlowThroughAThirdSiteTakesItsTurnThere` failed now and then

**Found by** a run on a machine with a load of 99.

**Cause.** The test was wrong. Its flows send nothing, and a flow that has not used its grant for 200 ms is offered only half of the link. So each wait for a whole link's rate, in this test and its neighbours, passed only inside that window. With pauses of two seconds it failed both times that it was tried.

**Fix.** While a test waits, it keeps making its flows forget their idleness, so the rates that it waits for are steady ones. Through a third site that rate is 1.5% under the link's, beside the flow's own acknowledgements. The tests then passed with a pause of 700 ms before every wait.
