# A rollback that was carried out exited as refused

**Found by** a tester of release 6.

**How it showed.** The node that took `snapshot rollback` died before it answered. The repeat reached a node of an older release, and the command exited with 3, though the disk had gone back.

**Cause.** The client judged an order by its last try alone. A node that passed an order to one node of a site after another did the same.

**Fix.** The client remembers that a try may have acted, and then exits with 4 on any refusal, whose reason it still prints. A node that has lost the answer to an order reports a later refusal as unavailable. A rollback that another redirects exits with 1.

**Cost.** An order that waited out a fault and was then truly refused exits with 4 too, since an answer of "unavailable" does not say whether anything was done.

**Test.** `TestNoOrderIsRefusedOnceATryMayHaveActed` walks every call and every code of refusal, and `TestANodesRefusalDoesNotSpeakForOneWhoseAnswerWasLost` has a node's part.
