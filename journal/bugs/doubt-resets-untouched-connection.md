# A desktop that resumes from doubt resets connections that lost nothing

**Status** open.

**Found by** a reader of the manual.

**How it shows.** A cutover's destination fails before RELEASE reaches it, and is declared lost. The desktop resumes at its source with its memory, and its users' connections are reset.

**Cause.** The source cannot tell whether the desktop ran there, so it [ends every session](declare-lost-resumes-old-state.md).

**A fix** would reset only the clients that have heard from the lost site's epoch, which each of them knows. It changes the sessions' handshake, and was not tried.

**Test.** `TestAConnectionThatNeverReachedALostSiteOutlivesTheDoubt`, which is expected to fail.
