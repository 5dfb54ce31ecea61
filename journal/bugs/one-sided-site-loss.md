# A site was lost for one site and alive for the others

**Found by** the review of cf2d4c0.

**How it showed.** West was declared lost while north was silent. Both came back before their links to east, and denied east's word to each other for good. The same rule let one stolen node lock out a site that was cut off.

**Cause.** News of a loss came with no evidence, so it was weighed by counting sites.

**Fix.** The admin's credential signs the loss, and the signature goes with the news. Without it nobody's word counts. A repeat of the command through a site that has recorded the loss is no longer refused. [signed-losses.md](../signed-losses.md) has the options.

**Cost.** Credentials from earlier releases have no key until they are [used](old-admins-cannot-sign.md), and the old rule applies until then. A signature stays good after its credential is revoked.

**Test.** `TestASignedLossReachesEverySiteWhoeverDeniesIt` and `TestNoNodesWordLosesASiteWithoutAnAdminsSignature` in the simulation.
