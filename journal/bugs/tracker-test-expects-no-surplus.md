# `TestTrackersAgree` failed now and then

**Found by** a plain run of the tests on a busy machine, under Linux 7.3.

**Cause.** The test was wrong. It required the kernel to report exactly the pages that were written, and `Scan` promises only those that may have been. In 14 minutes of repeats the kernel never missed a page, and a few scans had one too many, which costs a hash.
The kernel was migrating pages at the time, which is the likely reason. My guess that the page was one which the daemon had just zeroed was wrong.

**Fix.** A missed page still fails the test at once. Its hundreds of scans may have four pages to spare in all, so a tracker that reports too much by its own fault fails as before.
