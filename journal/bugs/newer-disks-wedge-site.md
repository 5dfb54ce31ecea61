# Two newer disks that are put back beside a running voter wedge their site

**Found by** a tester of the runbook for two old disks. 044f7a6 has it too.

**Status** open. No code was tried. The runbook now has the whole site switched off first.

**How it shows.** Two nodes are restored, and later both get their real folders back while the third stays on. The desktop stays down, and `site recover` refuses. Rebooting the third node cures it, and no write is lost.

**Cause.** Not traced. Probably the running voter has committed entries on a branch that the other two lack, and only non-voters check for that while they run.

**Test.** `TestTwoNewerDisksArePutBackWhileTheThirdNodeStaysOn`.
