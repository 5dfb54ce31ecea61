# An old call made a second desktop with an erased one's ID

**Found by** a tester of release 6.

**How it showed.** A program repeated a `CreateDesktop` call after that desktop and a later one of its name had been erased. The new desktop got the first one's ID. That one's erasure, which had waited for a silent site, then took the new one's snapshot, and the old snapshot came back as the new one's.

**Cause.** The ID is a hash of the name and the request, and was compared only with the name's latest desktop.

**Fix.** A ledger keeps every ID that a name has had, and both the creating site and the registrar refuse one (N12). In version 6 the daemon goes by the graves and the erasures under way. [proof-of-erasure](../proof-of-erasure.md#options-for-ids) has the options.

**Cost.** 17 bytes in the ledger for each earlier desktop of a name.

**Test.** `TestNoIDIsUsedTwice`.
