# A returned loan made a newcomer of a user whose lost desktop had a standby

**Found by** a tester of the fixes, at 43fa5e86. It was caused by [89937eb6](lost-desktop-keeps-leavers-name.md).

**How it showed.** Among five sites, a user's desktop was lost and had a standby. Their stopgap desktop was deleted and made again. Their token then opened neither, and the recovered desktop was nobody's.

**Cause.** A standby that is made after the assignment has not heard who the user is, unless its site is a registrar. So nobody reported that it kept the name.

**Fix.** Such a standby keeps the name of every user of its lost site. Sending each new standby the last change of user would be exact, and I have not tried it.

**Cost.** Until those standbys are recovered or discarded, a leaver whose desktop was lost there keeps their name, unless `user remove` is run.

**Test.** `TestAStandbyThatNeverHeardOfItsUserKeepsTheirNameToo`.
