# A token missed a desktop that was assigned as it was issued

**Found by** a tester of the fixes to names.

**How it showed.** Both commands exited with 0, and about one pair in ten missed.

**Cause.** Each read a list and then wrote, and neither looked again.

**Fix.** Each looks again after writing. `token issue` and `bulk-issue` list the desktops once more. An assigned desktop asks the sites of its user's others for their tokens, as it does a silent one.

**Cost.** One more list for each command, and one more entry in the ledger for each such site.

**Test.** `TestANewTokenOpensADesktopThatItsUserWasGivenMeanwhile` and `TestADesktopGetsATokenThatWasIssuedAsItWasAssigned`.
