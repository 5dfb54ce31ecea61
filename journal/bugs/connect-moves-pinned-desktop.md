# `connect` with an admin's file moved a pinned desktop

**Found by** a tester.

**How it showed.** Thirteen seconds after an admin connected from elsewhere, a pinned desktop had moved there. Its pin then kept it from its user.

**Cause.** Following sent plain requests, and the cluster lets an operator move a pinned desktop.

**Fix.** `connect` already reads the desktop before each request, for its revision. It now asks for no move and no copying ahead if that shows a pin.

Its requests also say that they only follow, so the ledger refuses one for a pinned desktop, and a later pin cancels it.

**Cost.** A field of protocol version 3.

**Test.** `TestConnectAndItsNearestSite`, and `TestAPinCancelsTheMoveOfAnAdminsConnect` in the ledger.
