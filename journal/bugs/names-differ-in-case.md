# Two desktops' names differed only in letter case

**Found by** a tester of 044f7a6.

**How it showed.** `desk1` and `Desk1` were created at one moment at two sites. Both were made in about half of the tries.

**Cause.** Each call searched for the other before either existed.

**Fix.** A call first holds its spelling at a node that the name's lower case picks, for as long as it lasts. Users' names are held too, and an image's once its upload has ended. The search also finds desktops that wait for their names, and `bulk-create` no longer skips it.

**Rejected.** Granting names by their lower case, for [the old reasons](../letter-case.md). A reservation in a ledger needs two more entries, and an expiry.

**Cost.** One more round trip for a creation, an assignment or an import, and a second if that node is silent. Each new row of a sheet asks every site twice more. The race is still open if the holding node restarts during it or runs the last release.

**Test.** `TestANameIsHeldInOneLetterCaseAtATime`, `TestImagesThatDifferOnlyInCaseAreNotImportedAtOnce` and `TestNamesThatDifferOnlyInCaseAreNeverTakenAsTwo`.
