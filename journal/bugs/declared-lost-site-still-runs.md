# A site that was cut off ran on after it was declared lost

**Found by** an outside check of the promises at 044f7a6.

**How it showed.** Its desktop was recovered elsewhere, and both sites acknowledged writes. So did a lost site that started again with no WAN.

**Cause.** Nothing fenced a site that heard from no other.

**Fix.** A lease between sites (R10, R11), which every recovery waits out. Its end pauses only desktops that have standbys, and keeps their memory. [site-lease.md](../site-lease.md) has the options, what was tried, and the two cases that no lease can cover.

**Cost.** Such desktops pause once their site has been cut off for 51 to 60 s, and after a power cut they boot only once other sites answer. A recovery comes no sooner than 63 s after the last contact.
A site that runs 044f7a6 neither pauses nor waits, so until all are upgraded a lost site must still be switched off.

**Test.** `TestALostSiteThatStaysCutOffStopsADesktopThatOthersCouldRecover` and the rest of `sitelease_test.go` in the simulation, whose random losses now leave the site on in half the cases. The model is spec/sitelease.pml.
