# A certificate that was not valid yet replaced the page's good one

**Found by** reading, during [a trial of the page](../trying-the-browser.md). That trial also showed that files with a byte order mark were refused.

**Cause.** A node checked a new pair's expiry and names, and not its first day. Browsers do.

**Fix.** The node keeps its pair until the new one is valid, and then takes that by itself. It ignores byte order marks.

**Test.** `TestACertificateIsReplacedOnlyByAWholeAndGoodOne`, seen to fail for each.
