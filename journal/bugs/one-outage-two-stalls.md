# One outage was listed as two stalls

**Found by** a tester of the console.

**How it showed.** After a site had been paused, each desktop had stalls of 63 s and 61 s that ended together.

**Cause.** The lapse of the lease and the daemon's absence were recorded apart.

**Fix.** Stalls that overlap are joined, with both causes.

**Cost.** The end of a lapse is recorded a second later.

**Test.** `TestOneStopThatIsNoticedInTwoWaysIsOneStall`.
