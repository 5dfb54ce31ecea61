# A guest that changed its MAC address had no network

**Found by** a tester of the clients.

**How it showed.** DHCP gave no address, and no port answered.

**Cause.** Every frame went to the card's configured address.

**Fix.** The LAN learns the address from DHCP requests, and from frames that come from the guest's IP address. It is kept in `State`, and so moves with the guest. ARP answers go to who asked, and ARP questions to all.

**Cost.** Six bytes of `State` that were padding. A supervisor of an earlier release ignores them, and has the bug.

**Test.** `TestFramesFollowAGuestThatChangesItsMAC`.
