# One node's word revoked tokens, or paused moves, at every site

**Found by** a reading of the manual's limits.

**How it showed.** A stolen node that had not been expelled could shut users out, and stop moves.

**Cause.** Sites passed those orders on with no proof, both to a site that had been cut off and in a name sync.

**Fix.** The operator's client signs a warrant, which the ledger keeps with the order. It names the user or the token, or a pause's site, direction and latest date. A site takes no other order, from a site or in a call that a node has reworded.
A token that a sweep finds is passed on with its [endorsement](node-invents-token.md), which shows whose it is. A warrant carries its operator's certificate, since a site that was cut off may have an old roster. A debt that neither site believes is dropped, so forgeries hold nothing up.

**Cost.** About 600 bytes for each revocation in every ledger, for a year. A message takes 32 of them, where it took 128. Tokens that the restore of an only site has ended are not revoked at sites that are added later, though their desktops refuse them.

**What is left.**

- A warrant for all a user's tokens can be used again on that user's later ones. Only dates could show a third site which came first, and a wrong clock would then spare a revoked token, which is worse.
- Bearer credentials sign nothing, and refusing their orders would revive tokens. So warrants are asked for only from 367 days after the last of an admin or a helpdesk has ended.
- A change of user is a site's own word. A forged one takes effect in a recovery or after a restore.

**Weighed, and not built.** A site could refuse a warrant that it held before it issued the token. But a warrant has no number, so an operator's second, real order looks like the first one used again, and would be refused too.
With a number, the sites that lack the token would still take the revocation, and apply it when the desktop came. A whole fix has each token's endorsement name the warrants before it, which changes both signed formats and `token issue`.

**Test.** `TestOneNodesWordRevokesNothingAtAnotherSite`, `TestOneNodesWordPausesNothingAtAnotherSite` and `TestATokenThatASignedSweepFindsEndsAtEverySite`. `TestAnOldWarrantEndsNoLaterToken` is expected to fail.

`TestOneNodesWordRevokesNothingInTheYearAfterAnUpgrade` shows a case that is left, and is expected to fail.
