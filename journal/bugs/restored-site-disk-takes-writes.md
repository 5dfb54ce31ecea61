# A restored site took writes to a copy that it refused to boot

**Found by** a tester of the fixes for restored and lost sites.

**How it showed.** A site was restored from before a desktop left, and could not reach the destination. The desktop did not boot, but `disk serve` acknowledged writes to it, which were later set aside.

**Cause.** N5 held the boot and users' tokens, and not the disk.

**Fix.** The disk of a desktop that is stopped or due to boot answers nothing while it may be stale. `disk serve` and `desktop export` are refused with the reason.

**Cost.** After a power cut, an export waits for the other sites as a boot does. `node export` still reads the files.

**Test.** `TestADiskThatMayBeStaleAnswersOnlyOnceOtherSitesHave`.
