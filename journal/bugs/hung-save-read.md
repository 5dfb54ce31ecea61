# A hung read of saved memory kept a sleeper from waking

**Found by** a tester of release 6.

**How it showed.** Reads of the file hung on the host. The desktop stayed `waking`, though another node had a sound copy.

**Cause.** The next copy was asked only after an error, and a local read had no time limit.

**Fix.** While there is another holder, the local open and each read have 2 s. The local copy is then asked again last, with 20 s, so that a slow disk still serves while the other holder is down. A scrub's reads have 20 s.

**Cost.** Each local read is copied once more, since a late one must not land in a buffer that has been reused.

**Test.** `TestADiskThatHangsHoldsUpNoReadOfASaveThatAnotherNodeHas`.
