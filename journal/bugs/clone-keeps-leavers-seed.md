# A clone of a desktop that release 6 had handed over kept the leaver's password

**Found by** a tester of release 7's fixes, before the release.

**How it showed.** Release 6 gave Alice's desktop to Bob. After the upgrade, and before its next boot, it was cloned for Bob, who read her user data in the clone for good.

**Cause.** Settings that name no owner were taken for those of the snapshot's user. Only the original's record knew of Alice, and the clone has no predecessor by which the ledger would drop them later.

**Fix.** A clone takes such settings only if the original's record is at hand, and shows no other user.

**Cost.** A clone that is made at another site than the desktop's loses the keys and user data that the desktop was created with, even for the same user.

**What is left.** A clone that release 6 made for another user keeps them, since nothing records whose they were. `desktop set --ssh-key` and `--user-data` replace them.

**Test.** `TestACloneTakesSettingsThatNameNoOwnerOnlyIfNobodyElseHasHadTheDesktop`.

By reading, one more route is open. A desktop that release 6 handed from one user to a second, and then to nobody, no longer records the first. A clone for the second can then keep the first one's settings.
