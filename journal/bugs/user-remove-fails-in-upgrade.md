# `user remove` failed during an upgrade

**Found by** a tester of the fixes to names.

**How it showed.** It ended with code 3 at each try if the user had a deleted desktop at a site in protocol version 4. No release had this.

**Cause.** Such a ledger refuses to change a deleted desktop's user.

**Fix.** The command says that the desktop keeps its user, and goes on.

**Cost.** It must be repeated after the upgrade.

**Test.** `TestAUserIsRemovedDuringAnUpgrade`.
