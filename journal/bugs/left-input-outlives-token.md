# The input of a client that had left outlived its token

**Found by** reading, while fixing [revoked-user-types-on](revoked-user-types-on.md).

**How it showed.** A viewer sent thousands of keys and left. While the guest was still taking them, the desktop moved or its host's daemon restarted, and then the token was revoked. The rest of the keys were still typed.
A tester saw the same with a client that was still connected, when the token was revoked while the host's daemon was down.

**Cause.** Only the host's daemon knew which token a session came by, and it learned that from the session's packets. A client that has left sends no more.

**Fix.** The host labels each session with its token's ID. The desktop keeps the label in its memory, and shows it to whichever host it has twice a second, while the session has connections.
That also repeats a dismissal that was lost. A label that comes from a client is ignored.

Putting the token into the session's route needs no new packet, but a daemon of cf2d4c0 would take it for part of the gateway's name, and lose the desktop's first packets after a move.

**Cost.** Up to four small packets a second for each session, between the daemon and the desktop's process. The labels take 256 bytes of a page that had them spare.
A daemon or a supervisor of cf2d4c0 drops labels, so a session that only those have served has none.

**Test.** `TestANewHostDismissesASessionWhoseClientHasLeft` and `TestADesktopShowsEachNewHostTheLabelsThatAHostGaveIt`.
