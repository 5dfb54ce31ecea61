# The history showed a creation that had been refused

**Found by** a tester.

**How it showed.** A `desktop create` of a name that another site had was refused, and `events` still said that its operator had created the desktop. A repeated call was recorded twice.

**Cause.** The event was recorded with the claim, before the name's registrar had answered.

**Fix.** The claim keeps the event, which is recorded when the name is granted.

**Cost.** The event has the time of the grant. It needs protocol version 3.

**Test.** `TestACreationIsRecordedOnceAndOnlyIfItsNameIsGranted` in the ledger.
