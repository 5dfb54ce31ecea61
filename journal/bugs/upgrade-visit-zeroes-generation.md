# A move during an upgrade let a leaver's token open a newcomer's next desktop

**Found by** a tester of the fixes to names.

**How it showed.** The newcomer's first desktop visited a site of 044f7a6. Their second took the leaver's token.

**Cause.** The visit leaves generation 0, which is also that of all users from before the upgrade.

**Fix.** A site that knows the desktop's last handover gives the generation back. Failing that, a user of generation 0 has only the tokens that their desktops list.

**Test.** `TestAUserFromBeforeGenerationsHasOnlyTheTokensThatTheirDesktopsList`.
