# Witnesses: a power cut need not wait for every site

## The problem

A site whose nodes have all restarted cannot tell that from a restore of whole-disk snapshots. If it was restored, one of its desktops may have left since, and only the destination may know.
So it held every desktop until every site had answered ([old ledgers](reviewing-old-ledgers.md)). At 100 sites some site is always silent, and about three lose power each week. Each such cut closed a site until an operator came.

Waiting for the name's registrars alone had been tried, and [let a stale copy move on](bugs/restored-copy-moves-on.md). Whatever is read after a restart must meet whatever is written before a move. So every move must first tell somebody.

## Options

| | What a move waits for | What a restart waits for | Verdict |
|---|---|---|---|
| Tell both registrars | Two given sites | One of them | One silent site in 100 would hold 2% of all moves |
| Tell either registrar | One of two | Both | With the site itself as one of the two, a single site holds the move |
| A standing permit for each desktop and destination | Nothing, after its first visit | Every site that the desktop has been at | No cost in a commute. But a desktop cannot leave while its office is silent, and names and erasures need a second rule |
| Go on unwitnessed after some seconds | At most those seconds | The witnesses | Two owners after a cut and a restore. Not built |
| **One serial for the whole ledger** | f + 1 of the site's witnesses | All but f | Chosen |

The serial asks "did this ledger lose anything that others act on?", and not "where is this desktop?". A witness keeps 16 bytes for each site. A witness that is restored gets it again in its own review.
A real restore still waits for every site, which is rare and has an operator beside it.

The serial is issued for the request and not for the attempt, so its round trip runs beside the offer and the first round. A backup may then hold a request that is witnessed and not yet carried out. That desktop alone waits for its destination.

Three sites gain nothing, and cannot: A must be able to move a desktop to C while B is down, and then A and B cannot know. With four, the price is that two sites alone move nothing until an operator says so.

## What the model found

The first design had no rule for pending moves at a restart. `spec/witness.pml` broke it in 17 steps: Monday's backup has a witnessed request, which Tuesday's has replaced. Monday's is restored and carries it out with no new serial. Then Tuesday's is restored, and every witness agrees with it.
Pending moves now need a new serial after each restart. The stamp, and dropping it when two serials have one count, were there from the start for such histories, and the model fails without either.

With three restarts and four serials the search was stopped by its 12 GB at 66 million states, with no error. The committed one has two and three.

## Wrong guesses

- The simulation's first scripts passed for the wrong reason. Its backups are copies of files, which the replicas notice, so the witnesses were never asked. They now use snapshots, and each of four rules was removed and seen to fail one.
- I forgot to make grants wait, and a script caught it.

## Not covered

A change of the set of witnesses is modelled only once in a search: the hold ends only if the ledger's set is the one that the answering sites' roster gives, and a set changes only with a serial that the old one has confirmed.
Two restores, one to each side of the second in which an upgraded site first gains witnesses, could mislead them.

## Names of a new site

A new site waited for every other before it granted a name. It needs only the site that had the name, which the hash now ranks second, if that one was granting names when it answered. Two sites that are added at once still wait for everybody over the names that rank them first and second.
