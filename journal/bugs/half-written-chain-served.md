# A half-written chain replaced the page's good certificate

**Found by** a tester of release 6, who cut `fullchain.pem` inside its second certificate.

**Cause.** `tls.X509KeyPair` passes over a block that it cannot read, and only the leaf was judged.

**Fix.** A file that begins more blocks than can be read is refused, and the last good certificate stays.

**Test.** `TestAChainIsWholeOnlyAtTheEndOfABlock` cuts a chain at every byte.

**What is left.** A file that is cut exactly between two certificates is a shorter chain, and is served.
