# A quick restart's reboot was listed too short, as if exact

**Found by** an outside check of the promises at 044f7a6.

**How it showed.** A site's machines were back within 2 s. A stop of 3.4 s was listed as 2.1 s, with no upper bound.

**Cause.** A new daemon reckons that the last one stopped at most 2.25 s after its last probe. That date was still ahead, so the ledger ignored it, and dated the stop from the join.

**Fix.** The last daemon has stopped by the time that the next one starts.

**Cost.** None.

**Test.** `TestARebootAfterAQuickRestartIsListedWithBoundsThatHold`.
