# The notes page saved half an edit, and let last copies go

**Found by** a tester in Chromium, at 7abad894.

| How it showed | Cause | Fix |
|---|---|---|
| 50,000 characters were edited at both ends during a stop, and the tab was reloaded, and then closed during "Saving…". The disk kept 27,000 | The page removed the middle and sent it back 500 characters at a time, and each stage was a revision | The desktop gathers a long edit's pieces, and applies it with the last |
| A second conflict overwrote the text that the first had set aside | There was one place for it | A list, from which only the user deletes |
| A tab with the only copy closed unasked: on the waiting page, after "Take the desktop's", and after a reload into another desktop | Only the notes' own area counted | Every text that a tab holds is shown, and makes it ask |
| A desktop with no disk rebooted, and the page said that its notes had been read back. An idle tab dropped its copy | Such a desktop never reports a save, so none was missed | What its memory has counts as its save |
| After a deletion, or the demo's end, the page blamed the token | It knew only that the port was closed | The command listens for 1.2 s more, and answers with its reason |

**Where the pieces wait.** A running stand-in moves between releases, so its memory cannot be laid out anew.

| Option | Why not |
|---|---|
| Several small splices in one edit | "Keep mine" may change everything |
| The free end of the text's own memory | Both texts may be 60 KiB |
| Apply the pieces, and hold the save | A closed tab needs a rollback, and a desktop with no disk has nothing to go back to |
| The cache of the spare slot | Chosen. A save that comes between ends the edit, and the page sends it again. That can happen once, since a second save needs a new revision |

Pieces are binary messages. With a new JSON field, a desktop that had moved to a node of 7abad894 would have applied the last piece alone. It now closes the connection, and the tab keeps its text.
With whole edits the page needs no queue of the texts that it went through, so that is gone.

**Telling the reason.** A request that `connect` holds open would take one of the six connections that a browser has for all its tabs, and a close frame would need `connect` to follow the WebSocket's framing.

**Cost.** `connect` takes 1.2 s longer to end once a browser has used it.

**Tests.** web/stage_test.go, `TestTheNotesPageGuardsALastCopy`, and the model's stories.
