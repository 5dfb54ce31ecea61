# Small faults that are left on the users' page

**Open. Found by** a tester of release 6, and the fixes of [the others](page-small-faults.md).

| How it shows | Cause, where it is known |
|---|---|
| Restart and Sign out cannot be reached by the keyboard alone | The screen takes every key |
| A new desktop shows only after a reload | Not traced |
| A desktop that is deleted while it is open drops its user on the list with no word | Not traced |
| "Stay awake tonight" is confirmed for a desktop that has been stopped | Not traced |
| The page takes 4 to 9 s to return after a minute offline | See [the trial](../bringing-the-page-back.md) |
| A desktop's next user sees its recent moves | They are kept with the desktop |
| A power cut in the seconds after a sign-out on a page of release 6 can undo it | The older page [writes only to localStorage](sign-out-in-old-tab.md) |

**Tried.** Nothing yet, and none has a test.
