# Removing two sites of four shut every user out

**Found by** a tester of the operator's tools, at 0f1eaa5d.

**How it showed.** Two sites were removed within one lease of each other, by the manual's steps. A minute later all users were kept out, and the drained desktops stood still. After the removal of a site that ran 044f7a6, or had been added by mistake, one more outage did the same.

**Cause.** A lost site that is not fenced counted as a silent one, for desktops (R10) and for tokens (R13). Two against two fences neither side, so that never ended.

**Fix.** Tokens count no lost site, since none will ever pass a revocation on. Desktops count lost sites only while those may be enough to fence this one, which in a tie they are not. `spec/sides.pml` has that step, and a counterexample if it is taken with one site too few. The steps for a removal now say `--switched-off`.
I rejected taking an expulsion for the word that a site is off: the steps for a real loss expel too, and that site may only be cut off.

**Cost.** If both halves of a cut declare the other lost, each goes on with its own desktops. An untrue `--switched-off` then runs a desktop twice, where the other half used to stay paused.

**What is left.** Lost sites that outnumber the rest, or have never granted a lease, still count for desktops until `--switched-off`, which their alarm asks for. They could have declared this site lost.

**Tests.** `TestLostSitesThatAreTooFewToFenceTheRestPauseNothingThere` and `TestALostSiteThatIsNotFencedKeepsNoUserOut`.
