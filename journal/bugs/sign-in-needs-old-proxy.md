# A sign-in could not be renewed once the laptop had left its proxy

**Found by** reading, during [a trial with a proxy](../trying-the-browser.md).

**Cause.** Connections to nodes try both `HTTPS_PROXY` and the direct way. Those to the provider took only the proxy. So `connect` would have stalled within 15 minutes of leaving the office.

**Fix.** Both use the same dialer. Also, `connect` says after about 6 s why it reaches no node. With a wrong password for the proxy it had been silent for 39 s.

**Test.** `TestALaptopThatHasLeftItsProxyBehindReachesTheProvider`, seen to fail, and `TestAUserWhoReachesNoNodeIsToldWhyOnceAndSoon`.
