# The cluster's key cannot be replaced

**Open. Found by** a reading of the manual and the journal of release 6.

**How it shows.** If a signer is stolen, the only cure is a new cluster.

**Cause.** Every certificate, roster and client file is bound to one key.

**Tried.** Nothing. It needs two keys to be trusted for a while, in all of those.

**Test.** None, since no command exists to test.
