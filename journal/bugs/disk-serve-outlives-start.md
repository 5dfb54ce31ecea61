# `disk serve` outlived a start of its desktop

**Found by** the review of cf2d4c0.

**How it showed.** A client opened a stopped desktop's disk, and was idle while the desktop ran and stopped again. Its next write landed on the disk that the guest had changed.

**Cause.** Only a request noticed that the epoch had ended, and the dial that followed was refused only if the guest ran at that moment.

**Fix.** A dial is refused if a guest that uses the disk has been started or stopped since the client first opened it. The host also ends the stream at the start, and an idle client takes that refusal as final.

**Cost.** A needless `desktop stop` of a stopped desktop ends the command too, at its next dial.

**Test.** `TestADiskThatWasOpenBeforeItsGuestRanIsNeverWrittenAfter` on real nodes.
