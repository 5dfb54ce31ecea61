# A slow `user remove` let a newcomer have the leaver's memory

**Found by** a tester of the clients.

**How it showed.** The command was given while the site had no quorum for 6 s, and exited with 0. The next user of that name was given the running desktop with no `--keep-memory`.

**Cause.** An order that is over 3 s old begins no new generation, since the name may mean someone else by then. It succeeded all the same, and a client's own retries make it that old. Silent sites and later restores missed the removal too.

**Fix.** A late removal revokes the tokens that it saw, and then fails as overtaken. The command gives a fresh order, up to three times, and takes no desktop away before one has succeeded.

**Cost.** One more round after a delay.

**Test.** `TestALateRemovalSaysThatItIsNotDone` and `TestARemovalThatWasHeldUpIsRepeated`.
