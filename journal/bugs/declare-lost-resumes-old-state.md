# A desktop in doubt resumes in its old epoch after it has run at a lost site

**Found by** an outside check of the promises at 044f7a6.

**Status** open, and not yet attempted.

**How it shows.** The destination is cut off as ownership passes, runs the desktop, and is then declared lost. The source resumes from its pause, without those writes.

**Cause.** The destination runs before the source's site has recorded the move, and R6 then closes the attempt as STAYED.

**The fix to try.** Acknowledge no write at the destination until the source's site has recorded MOVED, and resume in a higher epoch.

**Test.** `TestADesktopThatHasWrittenAtALostSiteDoesNotResumeFromItsPause`.
