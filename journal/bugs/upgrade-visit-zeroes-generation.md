# A move during an upgrade let a leaver's token open a newcomer's next desktop

**Found by** a tester of the fixes to names.

**How it showed.** The newcomer's first desktop visited a site of 044f7a6. Their second took the leaver's token.

**Cause.** The visit leaves generation 0, which is also that of all users from before the upgrade.

**Fix and cost.** Those of [a restored desktop](restored-leaver-passes-token-to-newcomer.md). The generation stays 0.

**Test.** `TestATokenThatHasLapsedOpensNoFurtherDesktop`.
