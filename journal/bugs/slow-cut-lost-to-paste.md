# A paste can replace a cut that the guest is slow to report

**Open. Found by** the fix of [page-paste-replaces-cut](page-paste-replaces-cut.md).

**How it shows.** On the users' page, text is cut in the desktop and pasted at once. If the guest takes over 2 s to tell of the cut, or 0.3 s for one from a menu, the laptop's text is pasted and the cut is gone.

**Cause.** The relay cannot know that a copy is under way, and [waits only so long](../two-clipboards.md#what-is-left).

**Tried.** Nothing more. A longer wait delays each first paste of a laptop's text.

**Test.** None. The relay's waits go by the real clock.
