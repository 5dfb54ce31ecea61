# A user who was kept out of a virtual machine was never told

**Found by** cutting a site off past its lease with the page open. It stayed green, and `connect --service vnc` said nothing.

**Cause.** A client took any packet from the desktop for an answer. A host that keeps users out drops their input, so the desktop went on repeating its last picture, which nobody could acknowledge. A stand-in that only echoes has nothing to repeat, so the test with one passed.

**Fix.** A silence now runs from the last packet that acknowledged something, or that came while nothing was owed. That covers every fault that cuts only the way to the desktop.

**Test.** `TestADesktopThatSendsButHearsNothingHasNotAnswered`, and `TestThePageTellsAUserWhoIsKeptOutWhy`, which failed without it.
