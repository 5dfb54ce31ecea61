# A user could not see why a stopped desktop did not answer

**Found by** a tester, who stopped a desktop with its page open.

**How it showed.** The page sends its user to `connect`'s last line. After 90 s the reason was line 2 of 31, and the rest were changes of gateway. A new tab showed nothing at all.

**Cause.** The client tries one gateway after another while the desktop is silent, and told of each. The page is served by the desktop itself.

**Fix.** While the cluster says that the desktop does not run, changes of gateway are not told, but for the last once it answers. After any other line the reason is told again.
`connect` answers a browser that has waited 3 s for a page with the reason, and that page reloads itself. Other requests still wait, since the notes page relies on that.

**Cost.** None.

**Test.** `TestTheLastLineSaysWhyTheDesktopIsSilent`, and "says why it cannot open while its desktop is stopped" in `TestTheNotesPageThroughOutages`.
