# After a restore, an old trust file let a revoked admin in

**Found by** a tester of release 7's fixes, before the release.

**How it showed.** An admin answered for her credential in a cut, and was revoked after it. The site was restored with no reboot, and started while it was cut off. She then issued a lasting admin's credential there.

**Cause.** Nothing removed the files in `run_dir`. The check after a restore took one of any age, and the check in a cut compared its date with one that had gone back with the backup.

**Fix.** A daemon removes them before it serves, since a roster can go back only while no daemon runs. To remove them only at a sign of a restore would miss the restores that leave none.

**Cost.** An admin must answer again at a node whose daemon has restarted during a cut or a doubt.

**Test.** `TestASiteThatHearsNoOtherObeysNoRevokedAdmin`.
