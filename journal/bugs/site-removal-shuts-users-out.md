# Removing two sites of four shut every user out

**Found by** a tester of the operator's tools, at 0f1eaa5d.

**How it showed.** Two sites were removed within one lease of each other. A minute later all users were kept out, and the drained desktops stood still. After the removal of a site that ran 044f7a6, or had been added by mistake, one more outage did the same.

**Cause.** A lost site that is not fenced counts as a silent one, for desktops (R10) and for tokens (R13). Two against two fences neither side, so that never ends.

**Fix.** The steps for a removal say `--switched-off`, which the alarm asks for too. Tokens count no lost site that has never granted a lease.
A declaration without the word is now refused if it would leave half of the sites lost and unfenced, since no wait could end that. With the word, the sites are fenced at once.

**What failed.** I first stopped counting lost sites for tokens altogether, and for desktops in a tie. The model of the two sides passed, since it has no step for a site that is switched off. A tester broke both within a quarter of an hour, and I undid them:

- [A true word about one site breaks a tie](tie-outlives-switched-off-site.md), and the desktop then ran twice.
- [A site that declared the rest lost](minority-declares-revoked-token-works.md) let a revoked token in.

I rejected taking an expulsion for the word that a site is off: the steps for a real loss expel too, and that site may only be cut off.

**Cost.** One more flag in a removal.

**Tests.** `TestALostSiteThatIsNotFencedKeepsNoUserOut`. `TestHalfOfTheSitesAreLostOnlyWithTheWordThatTheyAreOff`.
