# A tab could give up the last copy of notes that a recovery had lost

**Found by** a tester, in Chromium. The second way was a suspicion, which the page's model confirmed.

**How it showed.** After a site was lost and its desktop recovered from a checkpoint, the newer text was only in the open tab. That took the older text, and called it saved:

1. if it was reloaded meanwhile,
2. if the desktop had resumed from its last pause, and so had not rebooted,
3. if the desktop was edited further and booted again while the tab was away.

A tab that did offer the choice also said "Saved notes were read back from its disk", which steered its user to the older text. On a phone the choice was cut off.

**Cause.** The tab knew of a loss only by a new boot with a lower revision, and only in its own memory. But a recovered desktop gives the same numbers to other texts.

**Fix.** The edits of each epoch are a branch with a random name, and the desktop keeps its last 16 with each save. A tab knows its save's number and branch, and so can tell whether the desktop's text was made from it.
It leaves that and its text in session storage for its next load, asks before it closes while the desktop is silent, and says that the desktop has gone back.

| Option | Why not |
|---|---|
| A lower revision, whatever the boot | It misses a desktop that another tab has edited past that number. |
| Local storage, which outlasts the tab | Any later server on the same loopback port could read the notes. |
| A new format for saves | The release before would refuse to write them. It does not look after the text, where the branches are. |

**Cost.** 264 bytes a save.

**Test.** `TestTheNotesPageKeepsTheLastCopyThroughAReloadAndARecovery`, `TestTheNotesPageKeepsSavesThatARecoveredDesktopLacks` and `TestARevisionThatIsMadeAgainAfterARecoveryIsOfAnotherBranch`.
