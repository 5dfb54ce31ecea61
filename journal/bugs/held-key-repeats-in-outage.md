# A key that was down as the network failed repeated until the user was back

**Found by** a tester: one tap before an outage of 43 s typed 978 characters.

**Cause.** Held keys were released only before a pause and at a hang-up.

**Fix.** While a viewer holds anything, its session asks the client to answer every 50 ms. Keys are released after 400 ms of silence, and modifiers and buttons after 2 s. A viewer that leaves no longer leaves a button down, nor a modifier that it held through a move. [viewer-input.md](../viewer-input.md) has the reasons for those times.

**Test.** vnc/held_test.go, `TestAWatchedClientIsSilentOnlyInAnOutage`, and the end of `TestTigerVNCTypesAndPointsThroughMovesAndOutages`.
