# A source in doubt refused a token that its destination had issued

**Found by** a tester, from reading.

**How it showed.** `connect` would exit with 3 at the source's site, and say that the token opens no such desktop.

**Cause.** The source answered from its last record, which does not list the token.

**Fix.** While its attempt is open, a source gives no verdict on a token that it does not list. The search goes on to the destination, and the caller is told that the site cannot be reached if that fails. The source's host passes on none of that token's packets, and cuts nothing.

**Cost.** A wrong token's refusal waits for an open attempt to close.

**Test.** `TestASourceInDoubtRefusesNoTokenThatWasIssuedAtTheDestination`.
