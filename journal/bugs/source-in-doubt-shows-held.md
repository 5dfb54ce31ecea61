# A source in doubt showed its desktop as held

**Found by** a reading of the guarantees.

**How it showed.** A source that was cut off after the handover said `held`, while the desktop ran elsewhere.

**Cause.** The state went by the paused process alone.

**Fix.** It is `unknown` whenever the move is in doubt. That costs nothing.

**Test.** `TestASourceThatMissedAnArrivalSaysThatItIsInDoubt`.
