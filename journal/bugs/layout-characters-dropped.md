# Characters of the guest's layout were dropped

**Found by** a tester of the clients.

**How it showed.** With `vnc-pl`, „ ” – … ≠ and œ never arrived. Most layouts lacked Æ and Ø, and with `vnc-ua` Џ typed ©.

**Cause.** Older keysyms were decoded by five character sets, which cover only part of X11's and differ from its Cyrillic. Only one layout had its fourth level.

**Fix.** A table of X11's own sets, and the fourth level of each layout that has a third. Both were read from libxkbcommon. That level leaves out what could be typed before, so that a guest without XKB still gets it.

**Cost.** None.

**Test.** `TestALayoutsCharactersAreTypedByTheirOlderSymbols` and `TestCharactersOfTheFourthLevelAreTyped`.
