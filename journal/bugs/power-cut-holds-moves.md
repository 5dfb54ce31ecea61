# A dry run did not say that a move would be held

**Found by** a tester.

**How it showed.** After a power cut, with a third site off, some moves waited for that site. The dry run said that they would go.

**Cause.** Rule N5 holds a desktop until its name's registrars have answered, and neither the dry run nor `desktop ready` asked about that.

**Fix.** Both give the hold, as they do a pause. The wait itself stays: the silent site may be the very one that runs the desktop, and the other registrar may be the restarted site itself.

**Cost.** None.

**Test.** `TestAMoveThatWaitsForARestartedSitesReviewSaysSo`.
