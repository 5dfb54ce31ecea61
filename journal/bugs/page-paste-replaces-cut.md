# A paste replaced what had just been cut

**Found by** a tester of release 6.

**How it showed.** Ctrl+A, Ctrl+X and Ctrl+V in the desktop gave the laptop's old text, and the cut was gone. It took a drop of the network, fast keys, or a text too long to cross.

**Cause.** The page took any text that it had not seen for the later one.

**Fix.** Each copy in the desktop replaces the laptop's clipboard, and an offer yields at the desktop to a copy that the page has missed. [two-clipboards.md](../two-clipboards.md) has the options.

**Cost.** The first paste of a laptop's text waits 0.3 s, or 2 s after a Ctrl+C that copied nothing.

**Tests.** `TestAPasteTakesTheLaterOfTheTwoClipboardsAndNeverLosesTheDesktops`, `TestAnOfferThatComesWithAPasteYieldsToACopyThatItsViewerHasMissed` and `TestThePageSizesTheScreenAndSharesTheClipboard`.
