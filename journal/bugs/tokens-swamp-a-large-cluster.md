# Among 100 sites, a few tokens at once starved the nodes that issued them

**Found by** [the run of 50,000 desktops](../fleet-again.md). As 84 users got their tokens, machines of two cores were full for up to 15 s. That caused about 2,650 stops and waits. One daemon stood still for 7.8 s, and its 179 desktops rebooted.

**Cause.** A token, like a new desktop with a user, needs every site's word on that user. Each took several rounds of calls to all 99 others, mostly on new connections, and slow calls were hedged to further nodes.
[The set-aside work](../fleet.md#a-crowd-of-creates-was-a-crowd-of-connections) had polled for users, but the merge kept only the polls for names and tokens.

**Fix.** With over eight sites, a site is polled first, and called only if its ledger mentions the user in any way. The 84 were then connected in 3, 7 and 3 s, against 21.

**Cost.** A site that does know the user answers one round trip later. Any node can ask whether a site knows a user's name, as it can for a desktop's.

**Test.** `TestALedgerMentionsAUserWhereverAListWouldFindThem` and `TestAPollForAUserMatchesOnlyWhereTheyAreKnown` check what a site answers. No test has the nine sites that it takes to poll, so only those runs, and one of 14 sites on one machine, show that lists use it.
