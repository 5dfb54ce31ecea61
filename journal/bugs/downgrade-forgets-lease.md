# A site that is put back on an old release forgets the week's lease

**Open. Found by** the design of [the long lease](../week-long-lease.md). It has not been run.

**How it shows.** A site is put back on 7abad894, and recovers a cut-off site's desktops after a minute, while that site runs them for a week.

**Cause.** The old release knows only its own, short lease.

**Tried.** Nothing, and the guarantees assume that no site is put back. A holder could drop its long lease once the same site grants a short one, which covers only sites that are still in touch.

**Test.** None, since it needs the old release's code.
