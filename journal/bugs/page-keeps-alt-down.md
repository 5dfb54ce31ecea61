# After Alt+Space, the desktop held Alt for good

**Found by** [a trial of the page](../trying-the-browser.md), by accident.

**How it showed.** None of 841 characters reached the terminal, since each was a shortcut. Xfce's window manager crashed among them.

**Cause.** The laptop's window manager takes Alt+Space, and with it the release of Alt. noVNC lets keys go when the page loses the focus, and Chromium kept that.

**Fix.** Each key or click says which modifiers are really down. The page first releases any other. Control, Alt, Meta and AltGr count as down while any of them is, since systems report them as one another.

**Test.** `TestAModifierWhoseReleaseThePageMissedIsReleasedBeforeTheNextKeyOrClick` has the rule. With Chromium under Openbox, the guest's input device showed Alt going up at the next click.
