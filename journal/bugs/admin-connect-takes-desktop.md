# An admin's `connect` pulled a desktop away from its user

**Found by** a tester, who saw four moves in 100 s while both were connected, and the user's round trip go from 5 to 57 ms.

**Cause.** `--follow` was the default for every client file.

**Fix.** With an operator's, it holds only if it is given.

**Cost.** An operator who uses that file for their own desktop must give the flag.

**Test.** `TestOnlyAUsersConnectFollowsUnasked`.
