# A guest reached its node by broadcast

**Found by** the review of cf2d4c0.

**How it showed.** A datagram to the LAN's broadcast address reached the node's own UDP ports.

**Cause.** Go allows broadcast on every UDP socket, and the policy knew only the interfaces' own addresses.

**Fix.** Guests' sockets have that option cleared, so the kernel refuses every broadcast address.

**Cost.** None.

**Test.** `TestAGuestsSocketTakesNoBroadcastAddress`.
