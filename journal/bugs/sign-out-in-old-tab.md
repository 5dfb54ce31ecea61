# Sign out in a tab of release 6 left its user signed in

**Found by** a tester of release 7, in the fix of [page-link-is-a-credential](page-link-is-a-credential.md).

**How it showed.** Ann stayed signed in, and kept a tab open through the upgrade. She opened a second tab, and later signed out in the first. A new tab still opened her desktop.

**Cause.** The second tab moved her token under the seal. Release 6 signs out by removing the plain token and changing the item `signed out`, which release 7 neither read nor changed.

**Fix.** Both releases sign out by changing that item. A seal notes the value that it was made under, and the first tab to find another value replaces the seal. A tab that hears of a sign-out does not simply destroy the seal, since it may hear late, after the next person has signed in.

**Cost.** None. A sign-out in a tab of release 6 still reaches the disk only as fast as localStorage does.

**Test.** `TestThePageStaysSignedOut`.
