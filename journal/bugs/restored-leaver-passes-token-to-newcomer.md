# A leaver's restored desktop passed their token to a newcomer's

**Found by** a tester of the fixes to names.

**How it showed.** A leaver's only desktop was deleted and restored. Their token opened the next desktop of that name. And with a leaver's and a newcomer's both deleted, the first to be restored kept the name.

**Cause.** A restore keeps the generation, and an assignment took all that generation's recorded tokens. A restore looked only at desktops in use.

**Fix.** While a user has desktops, an assignment leaves out recorded tokens that are older than all which those list. A deleted desktop of a later generation keeps the name.

**Cost.** Such an old token needs `--same-user`. The restored desktop still has its user's name, so the next token of that name opens it, unless `user remove` was run.

**Test.** `TestATokenThatHasLapsedOpensNoFurtherDesktop` and `TestANewcomersDeletedDesktopKeepsTheName`.
