# A restored site runs a desktop that has left

**Found by** an outside check of the promises at 044f7a6.

**Status** open, and not yet attempted.

**How it shows.** A site is restored from before a desktop left it, and starts with no WAN. Both sites run the desktop, until they are in touch.

**Cause.** The review after a whole site's restart holds moves and tokens, and no boot.

**The fix to try.** Boot a desktop only once another site has confirmed that it has not left. For that answer to be sure, each cutover must tell witnesses first, as the [work that was set aside](../set-aside-work.md) does.

**Test.** `TestARestoredSiteThatIsCutOffBootsNoDesktopThatHasLeft`.
