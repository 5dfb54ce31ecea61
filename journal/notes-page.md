# The notes page stops merging

## The problem

Use from outside found three ways to corrupt the notes, and all three came from the page's three-way merge.

- A tab that stayed open while `connect` was pointed at another desktop merged its text into that desktop's. Nothing on the wire said which desktop was speaking.
- After a reboot, every open tab sent back the unsaved text that it had seen, also a tab in which nobody had typed. The typist's tab then merged with that copy of its own words (4 of 8 tries).
- The merge saw each side's change as one splice and kept both insertions. Two tabs that were each edited at both ends therefore doubled the whole note.

## Options

| Option | Why not, or why |
|---|---|
| A CRDT or operational transformation | Not built. It merges well, but needs a new format on disk and an identity for each character, for a page whose job is to show that typing survives a move. |
| One editing tab, by a lock in the desktop | Not built. The lock is in memory, so a reboot loses it, and two tabs with typing still meet afterwards. The rule below is needed anyway, and makes the lock needless. |
| Send nothing after a reboot | Not built. It is the simplest, but drops what was typed during the outage, which the page is meant to keep. |
| Never merge | Chosen. A tab sends only its own typing, on top of a revision whose text it has held, to the desktop whose ID it first saw. Anything else is a conflict, and the user picks one of two whole texts. |

The ID is the ledger's, and not the name, since a desktop can be erased and made again under its name. The format on disk is unchanged.

## What the tests found

A model in Chromium runs the page's own code against two desktops and three tabs, with random typing, delays, saves, reboots and changes of desktop.
It requires that a desktop only ever holds a text that one of its tabs has shown. Seed 66 failed my first version: a reconnection forgot the unsaved revisions,
so a reboot just after it gave a lone typist a conflict.

Writing that rule down showed another fault. An edit inserts at most 500 characters, and the page sent the difference between two texts as one splice. Typing at both ends of a long note during an outage
removed the middle and put it back piece by piece, and the desktop saved each stage. The page now queues the texts that it went through.

## Saying what is wrong

The page talks only to the desktop, so it knows silence and nothing more. `connect` knows the reason, but it relays bytes, and teaching it one service's protocol seemed worse than naming both causes.
A closed port does tell that `connect` has ended. The page asks with a plain request, because browsers delay WebSockets that keep failing.
