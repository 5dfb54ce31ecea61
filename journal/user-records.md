# A record of each user

**The problem.** Tokens lived only in desktops' records. A user who had no desktop for a moment [lost their token](bugs/token-misses-replacement-desktop.md), and a token that left a silent site's last desktop [escaped its sweep](bugs/token-escapes-waiting-sweep.md). A client that signs in before it names a desktop will need to look a user up, too.

| Option | Why, or why not |
|---|---|
| Every site has every user | 50,000 users at 100 sites make 5 million entries for each renewal |
| A site keeps the tokens of a desktop that it deletes or gives away | It fixes both bugs, but dies with that site, and a lookup must ask everyone |
| Only the registrars of the user's name keep it, and decide | `token issue` would wait for another site, and a site that is cut off could not let a new user in |
| **The site that issues or drops a token keeps it, and tells the registrars** | No order waits. Records only merge, and revocations reach every site already, so there is nothing to agree on |

A record opens nothing. Desktops still list their own tokens, so a cut-off site serves its users as before, and version 3 nodes need know nothing.

`assign` still asks every site, and the records ride on those answers. Asking only the registrars would have been cheaper, but a script that issues a token, deletes the desktop and creates the next can outrun the news to them, and in a mixed cluster they may keep no records.
A registrar that is new, or was restored, holds a name sync, and each site then tells it its records again.

`desktop restore` takes nothing from the record. A leaver's desktop is often restored for its files, and the manual promised that their token would stay out.

**Cost.** A token takes an entry at up to two more sites and two more at its own, shared among up to 32 users. Deleting a desktop no longer ends its user's tokens, so there is `user remove`, and an upgrade step.
A record does not list the user's desktops yet.

## Where users are recorded

These passages were taken from the manual for release 6.

The site that issues it keeps a record of the user, and so do two sites that the user's name picks.

Tokens that a site's silence has kept from a desktop open it within seconds of the site's return.
