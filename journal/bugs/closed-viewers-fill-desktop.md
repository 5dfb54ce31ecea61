# Clients that had left in good order filled a desktop

**Found by** a tester. The fix of [closed-client-loses-input](closed-client-loses-input.md) caused it.

**How it showed.** Eight clients each sent a newline and left. The desktop then refused everyone for five minutes. It took a halted guest whose console was full, or the `vnc` service.

**Cause.** A session that has ended keeps its place until its input has been taken, and nothing could evict it. The screen also waited for the rest of a message that could never come.

**Fix.** In a full desktop, ended sessions of one token [share a place](newcomer-drops-left-input.md). A viewer that ends in the middle of a message is closed.

**Cost.** None.

**Test.** `TestClientsThatHaveLeftMakeWayAndLoseNoInput` and `TestAViewerThatEndsInMidMessageIsClosed`.
