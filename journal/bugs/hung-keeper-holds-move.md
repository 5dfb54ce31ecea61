# A move waited for ever for a keeper whose disk hung

**Found by** a tester of the core.

**How it showed.** The keeper's disk hung as it fetched an image. The move stayed `waiting` for 11 minutes.

**Cause.** The keeper told the sender that it was working for as long as the call was stuck in the kernel.

**The fix.** It says so only while the session is allowed and its disk answers. The sender then times out, and the site chooses another keeper.

**Cost.** The move loses that timeout. In the tester's case it arrived 28 s after the hang.

**Tests.** `TestASenderHearsNoMoreOfWorkThatOutlastsItsSession`.
