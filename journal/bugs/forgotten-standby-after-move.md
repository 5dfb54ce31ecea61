# A desktop moved away without a standby that a snapshot had forgotten

**Found by** a tester of the lease between sites, at 7e0ec0cd, from a lead of a tester of the core.

**How it showed.** Site a went back to snapshots from before a desktop got a standby at c, which was silent. The desktop moved to b on the witnesses' word. After a later cut it was recovered at c, and ran on at b.

**Cause.** During a review, any site that has yet to answer may have a standby, and R10 counts those. The move carried only the listed ones, and c's answer came to a site that no longer had the desktop.

**Fix.** As its cutover to another site opens, the desktop lists them all.

**Cost.** A desktop that moves after a power cut, while a site is silent, lists that site for good. Its deletion is then sent there too.

**Test.** `TestAStandbyThatASnapshotForgetsStaysListedAfterAMove`.
