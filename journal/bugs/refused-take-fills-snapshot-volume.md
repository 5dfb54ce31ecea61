# A take that did not fit left the snapshots' volume full

**Found by** a tester of release 7.

**How it showed.** `data_dir/snapshots` was a volume of its own. After one refused take it stayed full, and `snapshot delete` was refused too, also after a restart.

**Cause.** A draft that failed left its packs for the next change of the index to remove, and that change needed room. The node's reserve is on the data volume.

**Fix.** A draft that is closed uncommitted removes its files. A deletion that finds no room first removes those that a crash has left. Both spare what the stored index names, since a commit that failed may have replaced it. The refusal of the take now names the lack of space.

**Cost.** A sync of the folder and a read of the index for each draft that is given up.

**Test.** `TestADraftThatDoesNotFitLeavesRoomForADeletion`.
