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

## How the page behaves now

The notes hold 60 KiB of UTF-8. A save starts at most four times a second, and the page shows "Saved" only once the disk has
acknowledged all that was typed. Saves use two checksummed slots in turn, so a crash in the middle of one leaves the one before.
A page that stays open through a reboot sends again what was not saved. A desktop whose workload has `disk_off` keeps its notes in memory, and says so.

The page never merges two texts. A tab sends only what was typed in it, and only on top of the text that it was typed into.
Several tabs may be open, and each shows the others' edits as they are made. If two were edited apart, as during an outage, the first to reach the desktop is saved.
The other shows both texts, and asks which to keep.
So does a tab whose desktop comes back without text that it saw saved, as after `desktop recover` from an older checkpoint. The tab may then have the last copy.
It keeps that through a reload, in the browser's session storage, and asks before it is closed while the desktop is silent.
It can tell until the recovered desktop has been edited after 16 further moves or boots.
Undo takes back what was typed in the tab since the last edit that came from another.
An input method's draft stays in its tab until it is committed. It then counts as typed after the edits that other tabs made meanwhile.

| The page says | When |
|---|---|
| The desktop does not answer | No frame has come for 1.5 s, because the desktop is stopped or out of reach. |
| The connection has ended | `connect` has exited, as it does when the token expires or is revoked. |
| This address now leads to another desktop | `connect` has been pointed at another desktop, even one of the same name. That desktop gets nothing from the tab. |

In each case the tab keeps what is typed, and sends it once its own desktop answers again. A tab that is opened meanwhile gets the reason from `connect`, and tries again by itself.

Other web pages cannot read or write the notes. The WebSocket needs an `Origin` that is the page's own, the page cannot be framed,
and `Host` must be `localhost` or an IP address, which defeats DNS rebinding.

## How the page behaves, in full

These passages were taken from the manual for release 6.

The notes hold 60 KiB of UTF-8. A save starts at most four times a second, and the page shows "Saved" only once the disk has
acknowledged all that was typed. Saves use two checksummed slots in turn, so a crash in the middle of one leaves the one before.
An edit of any length takes effect only once all of it has arrived.
A page that stays open through a reboot sends again what was not saved. A desktop whose workload has `disk_off` keeps its notes in memory, and says so. A reboot loses them, and each open tab then offers its copy.

The page never merges two texts. A tab sends only what was typed in it, and only on top of the text that it was typed into.
Several tabs may be open, and each shows the others' edits as they are made. If two were edited apart, as during an outage, the first to reach the desktop is saved.
The other shows both texts, and asks which to keep.
So does a tab whose desktop comes back without text that it saw saved, as after `desktop recover` from an older checkpoint. The tab may then have the last copy.
It also asks if it can no longer tell, which is after it has missed edits across 16 moves or boots. Every text that was not chosen stays under the notes until you swap it back or delete it.
So do the notes of a desktop to which the tab's address led before.

A tab keeps all its texts through a reload, in the browser's session storage, and shows them while it waits for the desktop.
It asks before it is closed if it has unsent typing or a text under the notes, or if the desktop does not answer. Browsers allow that question only after a click or a key in the page.

Undo takes back what was typed in the tab since the last edit that came from another.
An input method's draft stays in its tab until it is committed. It then counts as typed after the edits that other tabs made meanwhile.

| The page says | When |
|---|---|
| The desktop does not answer | No frame has come for 1.5 s, because the desktop is stopped or out of reach. |
| The connection has ended | `connect` or the demo has ended. If a browser has used it, it listens for one more second to give the page its reason, such as a revoked token or a deleted desktop. |
| This address now leads to another desktop | `connect` has been pointed at another desktop, even one of the same name. That desktop gets nothing from the tab. |

In each case the tab keeps what is typed, and sends it once its own desktop answers again. A tab that is opened meanwhile gets the reason from `connect`, and tries again by itself.
