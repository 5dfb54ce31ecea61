# A wrong `--not-restored` let a stale copy run for good

**Found by** a reading of the manual's limits at 044f7a6.

**How it showed.** Whole disks were put back, the real desktop's site was silent, and an operator said that nothing had been restored. The stale copy could move to a third site, where no review would find it.

**Cause.** The operator's word ended the whole hold.

**Fix.** It only lets desktops boot and people in. A stale copy stays where it is, and is stopped when the silent site answers. The word is refused once a witness has shown a lost serial.

**Cost.** Among up to three sites, nothing frees a restarted site's moves and names but the silent site's answer or its loss.

**Test.** `TestAnOperatorsWordBootsADesktopButDoesNotLetItLeave`.
