# Revoking all of a user's tokens compares two clocks

**Found by** the review of cf2d4c0.

**How it showed.** The desktop's site is cut off, and the revoking site's clock is behind. A token that was issued within their difference is not ended.

**Cause.** The revocation names a time, since the tokens cannot be listed.

**Status** open. Two sites that cannot talk have nothing but their clocks to order an issue and a revocation. Ending every token that the silent site issued before it hears would also end those that were meant to replace them.

**Test.** `TestRevokingAUsersTokensAtASiteWhoseClockIsBehind`, which is expected to fail.
