# An erasure missed a copy that was set aside

**Found by** a reading of the manual's limits at 044f7a6.

**How it showed.** A copy stayed for good at a site that was no registrar of its name and kept no standby.

**Cause.** An erasure goes to the sites that the desktop lists, and a restore can leave a copy at another.

**Fix.** Rule N9. A site that has set a copy aside finds the desktop, and has itself listed. If the desktop has been erased by then, it erases the copy. The name's registrars remember its last 64 erasures, so that holds even if it has a new desktop.

**Cost.** One search and one entry for each such copy, again under each new leader.

**What is left.** If the copy's site has already heard of the new desktop, the copy stays, under its alarm. There it looks just like the disk of an erased desktop that a restore let run again, which is set aside on purpose for what has been written since. Erasing both could lose that.

**Test.** `TestAnErasureReachesACopyThatIsSetAsideAtASiteWithNoStandby` and `TestAnErasureReachesACopyWhoseNameHasANewDesktop`.

So the copy is not erased, but reported: `desktop deleted` lists every copy that is set aside, and no longer says by its silence that none is left. `TestACopyThatAnErasureCannotReachIsListed` has that case.

`TestAnErasureReachesACopyWhoseSiteKnowsOfTheNamesNextDesktop` asserts the right behaviour, and is expected to fail.
