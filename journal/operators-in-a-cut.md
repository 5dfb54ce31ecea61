# What a node takes from an operator whose revocation it may have missed

## The problem

Credentials are revoked in the roster. A site lacks a revocation if it [is cut off](bugs/revocation-misses-cut-off-site.md), or [has been restored](bugs/revoked-admin-slips-in-after-restore.md). In release 6 the first had no limit, and the second was judged by the ledger's review, which is not the roster and can end without it.

## What was chosen

Each node keeps a small file beside its roster, which so goes back with it. That has the time at which the roster was last level with each other site, and the last restart of the whole site since which it has been compared. Gossip keeps the times fresh, and a node asks for one more digest every 2 s only once they are 30 s old.

| The node | It refuses | Until |
|---|---|---|
| Has not compared since the whole site restarted | Openings | Half of the sites have answered, or an operator says that nothing was restored |
| Likewise, and has a sign of a restore | Every order | Every site has answered |
| Has not been level with half of the sites for two minutes | Every admin's call that is not listed as harmless, and rollbacks | It is again |

Somebody at the machine can answer for a credential in each case.

## Options

- **A doubt that is kept in memory** was the testers' proposal. A restart of the daemon would have ended it, since the review is over by then and the keys' imprint renewed.
- **No stored times, so that a new daemon must compare first.** That would refuse sooner, but every restart of a site in a short cut would need a login, and so would the runbook for a power cut. A node that was off has missed no more than one that was cut off for as long.
- **Any one other site is enough.** Two sites that are cut off together would then obey a revoked admin for a week. Half is the least that two sides of a cut cannot both exceed.
- **Sparing the signers' own site,** where revocations are made, would let the first of two sites declare the other lost with no login. But the key can be restored elsewhere, which is just what is done when that site is cut off, and it is the one site at which a revoked admin can issue lasting credentials.
- **A list of dangerous calls** would miss the next one. The list is of the harmless ones, and a test names them all.
- **A file that answers for good** would let in an admin who was revoked between two cuts. So it counts only if it is newer than the last contact. That date goes back with a backup, so a daemon also [removes such files as it starts](bugs/old-trust-file-admits-revoked-admin.md).

Two minutes outlast a router's reboot, and are about the time that it takes to notice that `operator revoke` has exited with 4.

## Cost

In a long cut an admin must log in to the site's nodes before exporting a disk, issuing a token or declaring a site lost. In a cluster of two, that is so whenever the other site is down. Each node rewrites a file of about 50 bytes for each site every 15 to 20 s.
