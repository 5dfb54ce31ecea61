# A user with no live token is taken for a newcomer while their site is down

**Found by** reading for [another fix](outage-makes-user-a-newcomer.md).

**Open.** If they are lent a desktop meanwhile, a later recovery or restore gives their own to nobody, and says so. `desktop assign` gives it back.

**Cause.** Only tokens' records carry a generation to other sites. A fix would have `Handover` carry it too.

**Test.** `TestAUserWithNoTokenOutlastsAnOutage` shows it.
