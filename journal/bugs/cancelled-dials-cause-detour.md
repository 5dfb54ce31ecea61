# Cancelled dials sent a healthy path on a detour

**Found by** a review of 044f7a6.

**How it showed.** Callers cancelled two dials to one peer, a second apart, and its traffic moved to a third node.
The review also saw that once a third node was removed, each send ended the way's dials and logged a change, for seconds.

**Cause.** Any caller's error was evidence of a firewall, and that state lay beside the finder. Nor was the finder told that its third node had gone.

**Fix.** Callers can only [ask for a probe](../detours.md#faults-that-spare-udp), and the finder alone decides. A detour is abandoned when its third node leaves the roster, and follows one whose address changes.

**Cost.** That of [the probes](rejected-tcp-reboots-desktops.md).

**Tests.** `TestCancelledDialsChangeNoWay`, `TestADetourEndsOnceWhenItsThirdNodeLeavesTheRoster`, and `TestCallersErrorsAloneChangeNoWay`, which has restarts too.
