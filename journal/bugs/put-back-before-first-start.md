# A host that was put back to before a desktop's first boot emptied its disk

**Found by** the simulation, at one seed in 7,000.

**How it showed.** A new desktop ran and wrote while its host could not reach its ledger. The host's folder and marks were then put back to before the desktop existed. The next daemon went on with an empty disk, and made both peers match it.

**Cause.** A missing mark counted as removed (D8) only if the desktop had a floor. The first floor is recorded just after the first boot, and the desktop does not wait for that.

**Fix.** A mark is expected of every replica of a resident.

**Cost.** A desktop that is created on a node between two of its daemons waits for both peers before it boots.

**Test.** `TestAHostThatIsPutBackToBeforeADesktopsFirstBootLosesNoWrite`.
