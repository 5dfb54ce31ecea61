# A ledger that was begun again took every node for upgraded

**Found by** a tester of release 7, by reading.

**How it would show.** A site of mixed releases loses every ledger, and `site recover` runs on an upgraded node. The others then refuse to start, since the site has "moved on".

**Cause.** The empty ledger took its daemon's own version, which was right only while the release before could not wait for an operator.

**Fix.** It begins in the oldest version that is served, and is upgraded as its nodes join.

**Cost.** One more `site.upgraded` event.

**Test.** `TestALedgerThatIsBegunAgainAssumesNoNodeToBeUpgraded`.
