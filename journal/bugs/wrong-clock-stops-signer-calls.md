# A wrong clock stopped the calls that need the cluster's key

**Found by** a tester of signed calls. No release had it.

**How it showed.** `operator issue` failed through a node that is no signer, and advised `key restore`.

**Cause.** The signer's challenge was taken for silence, and reworded, so the client never got its nonce.

**Fix.** A challenge ends the search for a node, and is passed back as it is.

**Cost.** None.

**Test.** `TestANodesChallengeIsNotLostToAnothersSilence`.
