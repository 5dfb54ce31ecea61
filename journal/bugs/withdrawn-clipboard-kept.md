# A password that was cleared from a clipboard was handed on

**Found by** a tester of release 6.

**How it showed.** A viewer pasted a password, cleared its clipboard and left. The guest's next login could paste it. A text that the guest had cleared went to the next viewer.

**Cause.** The agent's release and a viewer's empty notice were ignored, and the text of a viewer that had gone was kept.

**Fix.** Each of those erases the text and tells the other side, and so does the start of a new agent. The page also empties the laptop's clipboard, unless the user has been in another window since. A viewer's text outlasts its last key by two seconds, or a paste just before leaving would get nothing.

**Cost.** A program can no longer set the clipboard and disconnect.

**Tests.** `TestAViewersTextGoesWhenItIsWithdrawnOrItsViewerHasLeft` and `TestTheGuestsTextGoesWhenItIsReleasedOrItsAgentStartsAgain`.
