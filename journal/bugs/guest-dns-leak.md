# A guest could look up the site's private names

**Found by** a review of the manual's limits at 044f7a6.

**How it showed.** Unless `guest_allow` was empty, a guest got every answer of the node's name servers.

**Cause.** The node passed DNS on without holding it to `guest_allow`.

**Fix.** A private address of which the guest may reach no port is left out of answers and zone transfers, and has no reverse name. A name that has only such addresses does not exist. The ranges for documentation and loopback are shown, since they tell nothing of a site, and blocklists answer with the latter.

**Cost.** A VPN in the guest needs its own name server for private names. An edited answer fails DNSSEC.

**What is left.** Queries can carry data out. A guest with a narrow `guest_allow` needs names too, and only a list of allowed ones could tell them apart. Records of other types, such as SRV and TXT, are passed on.

Such a list has not been built. It needs a new setting, since the node's search domains alone would cut off every guest whose allowed server has a name elsewhere. It should hold only from the end of an upgrade, so that operators can set it first, and a connection that has asked for a zone must stop passing further questions unread.

**Test.** `TestAGuestLearnsNoPrivateAddressThatItMayNotReach`. `TestAGuestThatMayNotReachTheInternetSendsItNoQuestion` is expected to fail.
