# Revoking all of a user's tokens compared two clocks

**Found by** the review of cf2d4c0.

**How it showed.** The desktop's site is cut off, and the revoking site's clock is behind. A token that was issued within their difference was not ended.

**Cause.** The revocation named a date, since a silent site's tokens cannot be listed.

**Fix.** From protocol version 3, a silent site is also owed a sweep. The sweep says how old it is at least, by its tellers' monotonic clocks. On first hearing it, the site revokes by ID every token of the user's that it does not know to be younger, and tells all sites.
That takes in the tokens of desktops that have left, which may now be at a site that heard earlier. A desktop that is recovered from a lost site that missed a sweep comes back with its tokens revoked. A site that answers the command's first round and fails its second is now owed the news too.

| Option | Why not |
|---|---|
| End all that the site has when it hears | It ends the replacement that an operator has issued there meanwhile. |
| Each token lists the revocations that its issuer knew of | The same, and a site that is new or was upgraded late issues tokens that die when they travel. |
| Correct the date by the clocks' offset at delivery | A clock that is set in between breaks it. |

**Cost.** Doubt ends a token: a replacement that was issued at the silent site is lost if [all its daemons restart at once](sweep-forgets-token-age.md), or if it came within 5% of the wait. [Another fix](sweep-ends-replacement-token.md) covers one that has changed site. The record of a desktop that has left keeps up to eight IDs.
An order that is itself over three seconds late still dates itself by the node that gave its revision, which matters only if it then reaches another node.

**Test.** `TestRevokingAUsersTokensAtASiteWhoseClockIsAhead`, `TestASweepReachesADesktopThatHasLeft` and `TestADesktopFromASiteThatMissedASweepHasNoLiveToken`.
