# `connect` took ten seconds to leave a site that had died

**Found by** a tester.

**How it showed.** A user who entered at one site, with the desktop at another, was frozen for 10 s when the first died.

**Cause.** A failed gateway was replaced only from its own site. Changing site was left to the policy, which waits for three missed probes and then three ticks.

**Fix.** The gateways of the desktop's site follow the others in the same race, and the policy is told if one wins.

**Cost.** After an outage of the user's own, the desktop's site may win. The policy then returns to the nearest in a few seconds. A site that still sends but hears nothing is left only after 15 s, or by the policy.

**Test.** `TestConnectAndItsNearestSite`.
