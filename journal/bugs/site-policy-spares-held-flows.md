# A site's policy spared the flows that its guests had opened elsewhere

**Found by** a tester of release 7.

**How it showed.** A guest opened a connection at east and moved to west. `settings set guest_allow none --site west` succeeded, and the guest went on sending.

**Cause.** A daemon judged only the flows of its own holders. That was meant, and a test asserted it, but the manual says that a change cuts what it forbids.

**Fix.** The guest's daemon judges the flows that it has at other nodes too, whenever their list or the policy changes. It asks the holder's daemon to cut those that are forbidden, and asks again at each ping. That daemon ignores a guest of an earlier epoch.
A daemon of release 6 ignores the request. So once it has answered four pings and no cut, the guest gives up that holder with all its flows.

**Cost.** A move to a site with a narrower policy now resets the connections that it forbids. What the guest sends in the moment before the cut still passes, or for two seconds beside a daemon of release 6.

**Test.** `TestAFlowEndsOnceItsGuestsSiteForbidsIt` and `TestASiteCutsNoFlowThatItAllowsNorOneOfALaterEpoch`.
