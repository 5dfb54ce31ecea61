# Admins of an upgraded cluster could not sign the loss of a site

**Found by** the author of the fix that it limited, from reading.

**How it showed.** In a cluster from an earlier release, one node's word still locked out a site that was cut off, and sites could disagree on a loss, until every admin's credential had been replaced.

**Cause.** The key comes from the token, and the roster listed it only as the token was issued.

**Fix.** A node that is shown such a token has a signer list its key, in the background. That waits until every site's ledger is in version 3, and every earlier loss is signed or its nodes are expelled.
Sooner, sites would demand signatures that no ledger could keep, and a lost site that came back would not stop.

**Cost.** A credential that nobody uses stays without a key, and keeps the old rule alive until it ends. No node can know its token.

**Test.** `TestAnEarlierReleasesAdminSignsOnceItsKeyIsListed`, and `TestAnUpgradeFromTheLastReleaseRebootsNoDesktop` on real nodes.
