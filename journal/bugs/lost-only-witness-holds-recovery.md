# A lost site stayed another's only witness for ever

**Found by** a tester of release 7.

**How it showed.** Of three sites, c was silent for a while, so a made b its only witness. Then b died, and was declared lost without `--switched-off`. No desktop left a, and no name of a's was recovered, even after b's lease had run out. The alarm named no site.

**Cause.** A lost witness counted as having confirmed only if it was off, or if enough others were left. None was, and the witnesses change only by a serial that the old ones confirm.

**Fix.** If too few witnesses are left, those will do once the lost ones are fenced (W1). Until then the alarm and the move name the lost site, and `--switched-off`.

**Cost.** `third.pml` shows what that gives up. The lost site must stay out of touch for a whole lease, and then come back and answer a backup of a that nobody has announced, while c is cut off. The guarantees assume that restores are announced. The only way out before was `site recover`, which gives up more.

**Rejected.** A witness could refuse to vouch once its lease from the asker has run out, which closes that gap. But it cannot tell being fenced from the asker's power cut. So any cut that outlasts `site_lease` would wait for the third site again, which is the commoner fault.

**Tests.** `TestAnOnlyWitnessThatIsLostHoldsMovesOnlyUntilItIsFenced`, and `TestAnOnlyWitnessMayBeLost` in the model.
