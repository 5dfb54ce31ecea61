# A viewer that sends only characters lost its accented letters

**Found by** reading the [fix for layouts](viewer-layout-scrambled.md): "fenêtre" arrived as "fentre" with `vnc-fr`, and `^` was lost with `vnc-de`.

**Cause.** The relay looked only for a key that types the character. But the user's machine has already joined a dead key and a letter into one. The Russian and Ukrainian tables also had no Latin letters, so Ctrl+C was lost.

**Fix.** A character that is on no key is split by Unicode's canonical decomposition, and typed as the layout's dead key and the letter. A bare `^`, `~` or grave accent is that key and a space. A layout with no Latin letters falls back on the American positions, as its users do.

**Test.** `TestSymbolsAreFoundInTheGuestsLayout` and `TestEveryLayoutTypesAllOfASCII`.
