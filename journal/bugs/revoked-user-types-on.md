# A revoked user's keys went on reaching the guest

**Found by** a tester.

**How it showed.** A viewer sent 3,000 keys at once, and its token was revoked. The guest had 273 of them 3 s later, and 1,134 after 23 s. After `assign` they were typed into another user's desktop.

**Cause.** The keys were waiting in the desktop's end of the connection. A gateway ended a revoked session as its client would, and [such input is kept](closed-client-loses-input.md) until the guest has taken it.

**Fix.** The farewell for an ended token is a dismissal, which drops that input, even of a session that has ended already. The desktop's host sends one too. It remembers the tokens of each desktop's last 64 sessions, since their clients and gateways may be gone.

**Cost.** The host checks those tokens twice a second while the guest is there. What [QEMU has been given](revoked-console-paste-runs-on.md) already is not taken back.
The host's list does not outlast a move or its daemon, so [the desktop keeps one too](left-input-outlives-token.md). A supervisor of cf2d4c0 takes a dismissal for a plain farewell.

**Test.** `TestADismissalDropsTheInputThatWaits` and `TestAHostDismissesASessionWhoseClientLeftBeforeItsTokenEnded`.
