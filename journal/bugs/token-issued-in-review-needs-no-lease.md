# A token from during a review needed no lease between sites

**Found by** a tester of the core, at 0f1eaa5d.

**How it showed.** A site had a power cut while another was off, and went on by its witnesses' word. A token that it issued then still worked behind a later cut, though every other site had revoked it.

**Cause.** R13 exempted every token that was issued since the review began, for as long as any site had yet to answer. That was meant only for a user whom N7 keeps out.

**Fix.** The exemption lasts only while the desktop may be stale, which is while the alarm offers a new token as the way in.

**Cost.** Such users wait in a cut, as all others do.

**Test.** `TestATokenFromDuringAReviewNeedsTheLeaseBetweenSites`.
