# A user with no live token was taken for a newcomer while their site was down

**Found by** reading for [another fix](outage-makes-user-a-newcomer.md).

**How it showed.** They were lent a desktop meanwhile, and a recovery then gave their own to nobody.

**Cause.** Only tokens carried a generation to other sites, and only their absence told of a removal.

**Fix.** `Handover` carries it, and `user remove` is recorded.

**Cost.** A leaver whose desktop is at a lost site must be removed before their name is used again, with or without a token.

**Test.** `TestPeopleOfOneNameShareNothingAndLoseNothing`.
