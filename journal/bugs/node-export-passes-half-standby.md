# `node export` saved a half-copied standby as if it were whole

**Found by** a tester of the operator's tools.

**How it showed.** A standby with no checkpoint was saved with a replica's words. 11 of its 16 MiB were the image's.

**Cause.** Nothing in such a folder said that it was a standby.

**Fix.** The label does, and the command says that the disk is a mixture.

**Cost.** Each replica writes its label again after a move between sites. Nothing waits for that. A folder that only an earlier release has used still does not say.

**Test.** `TestALabelNamesNoFormerUser` checks the label.
