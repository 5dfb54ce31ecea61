# Stalls that piled up were recorded as one

**Found by** the review of cf2d4c0. The manual admitted it.

**How it showed.** While a ledger was slow, five stops of one desktop left one line in its history.

**Cause.** To spare that ledger, a node kept only the longest waiting stall of each cause.

**Fix.** Only stalls that overlap are joined, since they are one stop. The others wait apart, and each says when it ended. The ledger still takes them at its own pace.

**Cost.** A field of protocol version 3. Beyond 64 for one desktop, stalls are [added up](history-inexact.md).

**Test.** `TestSeparateStallsThatWaitForTheLedgerAreEachRecorded` in the simulation.
