# An alarm blames the destination when the source was restored

**Found by** a tester of the fixes.

**How it shows.** A site is backed up during a cutover, the desktop leaves and comes back, and the site is restored. The alarm says to put back the newer disks of the destination, which nobody has touched.

**Cause.** The destination has rightly dropped its verdict, which [passes for a forgotten one](forgotten-cutover-resumes-source.md). Its sighting of the desktop would show which site went back.

**Fix.** The source already asks every site about such a desktop. It now records an answer that has it back at the source in a later epoch. The alarm and the plan of `site recover` then say that this site has gone back, and that later work here is at stake.

**Test.** `TestASourceThatIsRestoredToTheMiddleOfACutoverKnowsThatItHasGoneBack` and `TestTheAlarmOfAForgottenCutoverNamesTheSiteThatHasGoneBack`.
