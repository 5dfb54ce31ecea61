# An erasure missed a copy that was set aside

**Found by** a reading of the manual's limits at 044f7a6.

**How it showed.** A copy stayed for good at a site that was no registrar of its name and kept no standby.

**Cause.** An erasure goes to the sites that the desktop lists, and a restore can leave a copy at another.

**Fix.** Rule N9. A site that has set a copy aside finds the desktop, and has itself listed. If the desktop has been erased by then, it erases the copy.

**Cost.** One search and one entry for each such copy, again under each new leader.

**What is left.** If the name has a new desktop before the copy comes back, the copy stays, under its alarm.

**Test.** `TestAnErasureReachesACopyThatIsSetAsideAtASiteWithNoStandby`.

`TestAnErasureReachesACopyWhoseNameHasANewDesktop` shows a case that is left, and is expected to fail.
