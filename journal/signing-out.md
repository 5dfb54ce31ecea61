# Leaving nothing behind in a browser

## The problem

A link held its user's key. Browsers keep addresses, in the history, in the tiles of a new tab and in other devices' copies of those, and a page can remove none of them. So [the next person got in](bugs/page-link-is-a-credential.md).
A user must still be able to sign in again, on a second device, and at a site that is cut off.

## The options

Only the last was built.

| | After Sign out | Again, or on a second device | At a site that is cut off | What it needs |
|---|---|---|---|---|
| A link that works once, and binds a key that the browser makes | Safe | Needs a new link from the help desk each time, or a lasting secret after all | Two sites could each take it once | A command, and a record that travels with the desktop |
| Sign out revokes the link's key | Safe only once that has reached the desktop's site, so not offline | Locks out the user's other devices | The same | A new right for users |
| A link that holds the key under a short password | The history allows guessing at leisure, so the password must be long | Yes | Yes | Two secrets to send |
| No key in the link, and a code to paste | Safe | Yes | Yes | Nothing in the cluster |

To sign in again, a user must hold something that lasts. Every option but the last only hides that. The code is the token that a client file has always had.

## Where else a browser keeps things

- **A closed tab's storage** comes back with the tab, and no other tab can clear it. Release 6 compared it with a mark of the last sign-out, so the key itself stayed. It is now encrypted with a secret that all tabs share, and signing out removes that.
- **The disk** gets a change to localStorage many seconds late. The secret was first kept there, and [a power cut brought it back](bugs/sign-out-lost-in-power-off.md), so it is in IndexedDB.
- **The clipboard** holds the code once it has been pasted, and whatever was last copied in the desktop. It is emptied on signing in and out. The page cannot read it first, so something unrelated may go too.
- **Password managers** offer to keep what is typed in a password field, so the code's field is an ordinary one, with no completion.
- **The page itself** stayed, with the key in its worker, until the next had loaded, which offline ended in the browser's error page. It now blanks itself and ends the worker first.

A file that the user has saved is beyond the page's reach, so the manual tells operators to send the code for a shared computer.

## The trial

Chromium 156 and Firefox 153 ran on an X display with no automation attached. A user ticked **Keep me signed in**, opened her desktop in three tabs, closed one, left another for a blank page, and signed out in a fourth.
The open tab, the reopened one, Back and a new tab all showed the sign-in page. The clipboard was empty, and no file of either profile held the key as text.
