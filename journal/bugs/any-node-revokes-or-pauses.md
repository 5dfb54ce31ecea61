# One node's word revokes tokens, or pauses moves, at every site

**Found by** a reading of the manual's limits. It is open.

**How it shows.** A stolen node that has not been expelled can shut users out, and stop moves. It opens nothing by that.

**Cause.** Sites pass those orders on to one that was cut off, with no proof.

**Fix.** Only the API's part is built: a signed call covers no other user or order. The operator's signature would have to travel between sites too. But a sweep names tokens that its operator never saw, and revocations from earlier releases or from a helpdesk's bearer token have no signature.
Refusing those would revive revoked tokens, which is worse. A sweep would need each token's [endorsement](node-invents-token.md) beside it, and something that keeps a thief from using an old sweep again.

**Test.** `TestOneNodesWordRevokesAndPausesNothingAtAnotherSite`.
