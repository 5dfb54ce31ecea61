# A silent node looked empty, so a plan could pass for whole

**Found by** a review of the design of release 6.

**How it showed.** It was only read. A lost desktop's plan could leave out the latest checkpoint or snapshot without a word, and a layer was taken for nobody's disk while the site that knew better was silent.

**Cause.** `fleet.Gather` returns a value and an error for each node, and the getters of a missing value give nothing. Fifteen of its callers never looked at the error.

**Fix.** A plan names the nodes that did not answer. A layer that this node lacks, and that no site calls public, is refused while a site is silent. Callers that only add detail use `fleet.Glean`, which says so, and a test fails on any other that ignores the errors. A type that hides the value behind its error was turned down: all 35 callers would change, and `_` would still pass.

**Cost.** None. `status` still lacks a node's own alarms if that node is up and takes over 400 ms to answer.

**Test.** `TestWhoeverGathersLooksAtWhoWasSilent`, and `TestALostDesktopsPlanNamesTheNodesThatDidNotAnswer` on real nodes.
