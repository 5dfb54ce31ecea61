# A key was doubled at a move

**Found by** typing into Xfce through moves, in two earlier trials: once in 974 characters, and once in 681. The guest's kernel had seen the key once.

**Likely cause.** X had read the press, and not the release that the relay sends at the pause. The freeze and the guest's slow start together outlasted X's delay of 500 ms, so it repeated the key before it read on.

**Fix.** For 2 s after any stop of the guest, and after an arrival, the relay sends a key's press and release together. A move stops the guest every half second while its pause is near, so this needs no new signal. Holding keys back before the pause would have lengthened every freeze for a typist.

**Cost.** Around a move, a key that is held reaches the guest as the viewer's repeats, each with a release. A program that watches whether a key is down, such as a game, sees it up.

**Its gain was not shown.** With it, 3,951 characters crossed 80 moves with no repeat. Without it, so did 4,757 through another 80, whose freezes were 380 to 492 ms. So the fault is rarer here than in those trials, and the fix rests on the reasoning above.
A pause can still fall between X's reading of the two events.

**Test.** `TestAroundAFreezeNoKeyButAModifierStaysDown` holds the rule, and does not show the repeat.
