# A stolen node could invent a token for a user's next desktop

**Found by** the author of [signed calls](../signed-calls.md), from reading.

**How it showed.** A node lists a token of its own as some user's. The next desktop that the user is given, at any site, takes it.

**Cause.** An assignment gathers the user's tokens from every site, and believed them all.

**Fix.** The admin signs the user's name and the token's ID, and the token keeps that. A desktop takes no other from another site. For a bearer credential the node signs, as it does a loss.

At first, tokens from earlier releases were still handed on, since they have no signature. That left an upgraded cluster open for 367 days from its first credential that was a key, and for ever if it had none.
Now no unsigned token is handed on. `desktop assign --same-user` was a second way in: it had the admin sign whatever the desktop's site listed. It now passes on the signature that the token has.

| Option | Why not |
|---|---|
| An order that ends all bearer tokens | It shuts users out, and the hole stays until somebody gives it |
| Hand on unsigned tokens within a site | A desktop brings its list along when it moves, so an invention would arrive with it |
| Have a signer list the old tokens at the upgrade | It would have them from the nodes |

**Cost.** About 80 bytes for each token in the ledger. A user whose token is from before protocol version 5 needs a new one for their next desktop, and the command says so. It goes on opening those that they have.
A token outlasts its admin, so a node that was once handed an admin's token can go on signing. A revocation still takes an unsigned token for its user's, since that errs on the safe side.

**Tests.** `TestADesktopIsGivenNoTokenThatANodeHasInvented`, `TestASiteThatAnswersLateCannotInventAToken` and `TestANodeInventsNoTokenInTheYearAfterAnUpgrade`.
