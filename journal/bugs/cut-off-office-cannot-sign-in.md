# An office that was cut off could not sign in together

**Found by** a tester of release 6: 24 of 60 users behind one address failed.

**Cause.** An address has two places in the line for a search of all sites. In a cut each search holds its place for seconds, while it waits for sites that are silent.

**Fix.** A token that opens a desktop at the node's own site takes its places in its own name. Strangers are limited as before, and so is the rate of all searches.

**Test.** `TestAnOfficeThatIsCutOffSignsInTogether`.

**What is left.** Each sign-in in a cut still waits for the silent sites, since the user may have a desktop at one.
