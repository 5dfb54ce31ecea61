# Clients that had left in good order filled a desktop

**Found by** a tester. The fix of [closed-client-loses-input](closed-client-loses-input.md) caused it.

**How it showed.** Eight clients each sent a newline and left. The desktop then refused everyone for five minutes. It took a halted guest whose console was full, or the `vnc` service.

**Cause.** A session that has ended keeps its place until its input has been taken, and nothing could evict it. The screen also waited for the rest of a message that could never come.

**Fix.** A full desktop gives a newcomer the place of an ended session whose input has stood still for 5 s. A viewer that ends in the middle of a message is closed.

**Cost.** The evicted session's unread input is lost, which it would have been after five minutes. A session whose input the guest is still taking keeps its place.

**Test.** `TestClientsThatHaveLeftMakeWayOnceTheirInputStandsStill` and `TestAViewerThatEndsInMidMessageIsClosed`.
