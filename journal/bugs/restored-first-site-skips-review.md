# A site restored from before the others had formed did not find them

**Found by** a tester.

**How it showed.** The first site was restored with its keys and roster, from before there was a second. A desktop that had since moved ran at both, and no alarm said so.

**Cause.** There were two. The restored nodes dropped the datagrams of nodes that their roster lacked, so they never heard of the others. And the review ended at once, since the ledger knew of no other site, and adding one later began none.

**Fix.** A node that has yet to hear from any other site's node that it knew at its start dials the address of an unknown datagram, and pulls the roster if a node of its cluster answers. The others need no change, since they have always sent it digests.
A ledger that has desktops then asks each site that is new to it [for twins](twin-outlives-upgrade.md), and holds nothing meanwhile, so the stale copy is found. If it has booted by then, [an operator chooses](../twins.md), and otherwise it is set aside. So is that of a desktop which the new site has erased, in whatever epoch: a tester showed that the stale copy has rebooted past that by then.

Having the others introduce themselves was rejected. They cannot tell a node that is silent from one that agrees with them, so all would have had to dial the first site for ever.

**Cost.** The stale copy runs for the seconds until a digest comes. A new site sends each other one its records once.
Anyone can make such a node begin a TLS handshake with an address of their choice, once in 2 s. A node that joined and was expelled after the backup is believed until an honest one has been heard, as one that joined before it always was.

**Test.** `TestASiteThatIsRestoredWithItsKeysFromBeforeAnyOtherFindsTheOthers` on real nodes, `TestAStrangerIsDialledOnlyIfItIsOfTheClusterAndNotRemoved`, `TestASiteThatIsNewToTheLedgerIsAskedAboutTwins` and `TestADesktopThatASiteNewToTheLedgerHasErasedIsSetAside`. The first replaces a test with a stand-in for the transport.
