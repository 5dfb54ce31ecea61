# A desktop that was deleted at a site which then fell silent was still listed

**Found by** a tester of the console.

**How it showed.** "Out of reach 11" had twelve rows.

**Cause.** A search took other sites' records of it for a desktop in use.

**Fix.** It heeds the deletion, of which the name's registrars are told. A drain, a failover or a new `--keep` begins a later epoch, so a sighting also says whether the desktop was still deleted in that.

**Cost.** One more number in such a record.

**Test.** `TestADesktopThatHasLeftASilentSiteIsNotListedThere` and `TestADeletedDesktopIsNotListedInALaterEpoch`.
