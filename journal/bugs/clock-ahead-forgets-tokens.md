# A clock that was briefly ahead made a site forget tokens and revocations

**Found by** a reading of the code.

**How it showed.** An entry with a wrong date dropped live tokens from users' records for good. The same held for revocations and sweeps.

**Cause.** They were dropped by the date of whichever node made the entry.

**Fix.** From protocol version 5, two nodes' dates must have passed.

**Cost.** What has expired is kept until a second node changes a record or revokes a token.

**Test.** `TestOneClockThatIsAheadForgetsNoTokenAndNoRevocation`.
