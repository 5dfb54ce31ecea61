# A power cut just after Sign out undid it

**Found by** a tester of release 7, in the fix of [page-link-is-a-credential](page-link-is-a-credential.md).

**How it showed.** Ann stayed signed in, and then signed out. Chromium or Firefox was killed 2 or 8 s later, and its next start showed her desktops. After 30 s it did not.

**Cause.** The seal was in localStorage, which browsers write to disk many seconds after a change. It came back, and so did the token under it.

**Fix.** The seal is in IndexedDB. A sign-out replaces it in a transaction of strict durability, and the page says that the user has signed out only after that. A token that release 6 stored, with no seal, is taken only until the first seal is replaced, since it could come back in the same way.

**Cost.** A sign-out waits for one write to disk, and the page needs IndexedDB. During an upgrade, a user who signs out and is then remembered by a page of release 6 must give the code once more.

**Test.** `TestThePageStaysSignedOut` puts localStorage back as it was.
