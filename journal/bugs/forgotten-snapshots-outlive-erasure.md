# A forgotten site's snapshots were erased late, or never

**Found by** reading.

**Cause.** An erasure reaches the sites that its desktop lists, and the name's registrars. A recovered desktop lists only those with a standby, until its first survey finds the rest. A site that missed that survey asked after the desktop twelve hours later, and learned of an erasure only if the name still had no other desktop.

**Fix.** The host of a recovered desktop tells every node of its erasure. And a node whose nudge has had no answer sends it to the name's registrars too, which answer from the graves that they keep for restored sites. Both need an erasure that was known to have no twin, since these may be the other twin's only snapshots.

| Turned down | Why |
|---|---|
| Survey every site before `desktop erase` | It misses an expiry, and makes every erasure wait for a silent site |
| Tell every node of every erasure | 300 packets each at 100 sites, for desktops that have forgotten nothing |
| Erase an album whose name has another desktop | It may be all that is left of a lost one |

That left twelve hours for a forgotten site that was silent at the erasure, and for ever if the name was used again and its registrars had changed. So from release 7 an album with no replica beside it asks after its desktop every ten minutes. Once it hears that no site has the desktop, it asks every site for a grave, and if none has one, [an alarm names it](lost-ledger-leaves-snapshots.md). That costs one survey in ten minutes for each desktop that has such an album.

**Left.** `desktop erase` does not list a site that it has forgotten.

**Test.** `TestAnErasureReachesTheSnapshotsThatARecoveryHasForgotten`. Its first version passed without the fix: among four sites, both forgotten ones were the name's registrars.
