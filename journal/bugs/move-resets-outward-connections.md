# A move reset a guest's outward connections

**Found by** the review of cf2d4c0.

**How it showed.** After a move, or a restart of the host's daemon, each TCP connection that the guest had opened to the outside was reset. A UDP stream towards the guest stayed silent.

**Cause.** The far end knows a flow by the old node's address and port, and its kernel socket belonged to that node's daemon.

**A wrong guess.** This file once said that no fix was possible for a move, since some machine must keep the old address. The premise holds, and the conclusion did not.
It rejected the old node as a relay, because that could then never be switched off, would load the uplinks, and would send for a desktop that it does not own.
But most moves are commutes, after which the old node stays up. A drain can count the flows, the uplink can schedule them, and an epoch can say who may send.

**Fix.** A process that outlives the daemon holds the sockets, and the guest's packets are carried to it. [guest-flows.md](../guest-flows.md) has the design and the other options.

**Cost.** A process for each guest and node with flows. Flows from before a move cross the WAN twice, and a guest that has live ones reported 50 to 60 ms more freeze.

**Tests.** `TestAnOutwardConnectionOutlivesAMove`, `TestAGuestWithAFirewallIsResetOnlyOnceItsConnectionIsLost` and `TestAGuestReachesOnlyWhatItMayAndOnlyWhileItIsTheOwner`.
