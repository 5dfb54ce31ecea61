# A guest that was allowed nothing could pass data out by DNS

**Found by** the review of cf2d4c0.

**How it showed.** From reading: `guest_allow = []` was said to allow nothing, and queries still went to the name server.

**Cause.** The name server was exempt from the list.

**Fix.** An empty list refuses it too.

**Cost.** Such a guest resolves no names.

**Test.** `TestAGuestThatIsAllowedNothingHasNoNameServer`.
