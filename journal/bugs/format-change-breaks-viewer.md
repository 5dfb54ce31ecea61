# A change of colour depth during an update ended the viewer

**Found by** a tester, with TigerVNC: "Rect too big".

**Cause.** The relay dropped its feed at once, and made up the rectangles that it owed in the new format's size.

**Fix.** The feed is replaced once its update has ended, and the size of that update's pixels is in the connection's state, for a move in the middle. Leaving the message in the input was simpler, but would hold up the release of a key behind a slow update.

Four more of the kind were found by reading. A new size came unasked, so a viewer could take the next update for one in its new format. An update with no rectangle was swallowed, and the viewer waited for ever. A colour map of 16 or 32 bits was read as 8. Versions such as 3.5 were refused, where RFC 6143 takes them for 3.3.

**Test.** vnc/update_test.go and `TestOlderVersionsShakeHands`.
