# A newcomer to a full desktop cost a client that had left its input

**Found by** comparing the manual with the promises of cf2d4c0. The first fix of [closed-viewers-fill-desktop](closed-viewers-fill-desktop.md) caused it.

**How it showed.** Eight clients wrote to a guest that was not reading, and left. When a ninth came, one's input was dropped after only 5 s, and nobody was told.

**Cause.** Each ended session kept one of the desktop's eight places, so either a newcomer or some input had to go.

**Fix.** The input lies in the connections' buffers, and an ended session needs its place only to say [whose it is](left-input-outlives-token.md). So ended sessions of one token share a place, and none is evicted.

**Cost.** A newcomer is refused, for up to five minutes, if every place holds a live client or the unread input of a different token, or if all 256 connections hold unread input.
Input of which the guest reads nothing was still dropped after five minutes, until [a later fix](unread-input-dropped.md).

**Test.** `TestClientsThatHaveLeftMakeWayAndLoseNoInput` and `TestANewcomerIsRefusedRatherThanInputDropped`. They replace a test that required the eviction.
