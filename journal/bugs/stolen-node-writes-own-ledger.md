# A stolen node can reach its own site's desktops

**Found by** a reading of the manual's limits.

**How it shows.** A node adds a token that no operator issued to a desktop of its site, and every node there welcomes it.

**Cause.** A site's ledger takes any member's commands. Only what comes from another site needs an operator's signature.

**Not attempted.** A check of tokens alone would not do, since the node could also make itself a desktop's host or replica. Expel a node as soon as it is missed.

**Test.** `TestOneNodeLetsNobodyIntoItsOwnSitesDesktops` is expected to fail.
