# A stolen node could invent a token for a user's next desktop

**Found by** the author of [signed calls](../signed-calls.md), from reading.

**How it showed.** A node lists a token of its own as some user's. The next desktop that the user is given, at any site, takes it.

**Cause.** An assignment gathers the user's tokens from every site, and believed them all.

**Fix.** The admin signs the user's name and the token's ID, and the token keeps that. A desktop takes no other from another site. For a bearer credential the node signs, as it does a loss.

**Cost.** About 80 bytes for each token in the ledger. Tokens from earlier releases have no signature and must still be handed on, so an upgraded cluster is open to this for 367 days from its first credential that is a key.
A token outlasts its admin, so a node that was once handed an admin's token can go on signing.

**Test.** `TestADesktopIsGivenNoTokenThatANodeHasInvented` and `TestASiteThatAnswersLateCannotInventAToken`.

`TestANodeInventsNoTokenInTheYearAfterAnUpgrade` shows a case that is left, and is expected to fail.
