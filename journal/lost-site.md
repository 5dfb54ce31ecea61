# Bringing back a lost site's desktops

When a site was lost, most of its users' disks lay on three nodes of another site, and no command could reach them. They were also of no use as they stood:
copying ahead sends blocks in any order and leaves out those that keep changing, so a standby's disk is a mixture of moments that no file system has to survive.

## Keeping a consistent disk

The link is the scarce thing, so the first question was what costs it nothing. The copy that a desktop leaves behind is exact, and so is any standby whose root happens to equal the source's.
The rest is a matter of not losing that state when the next refresh comes. These were weighed on paper, and only the last was built.

| Option | Against |
|---|---|
| Send the disk as an ordered log | Every write crosses the link, which is what copying ahead is there to avoid. |
| Stage refreshes beside the replica, and commit them together | A move would have to commit them first, on its own time. |
| A second copy on the keeper | Copies 2 to 6 GB at each departure, in the rush. One node only. |
| An undo log on the keeper | A sync before each write of a refresh or a move. One node only, and lost when the keeper changes. |
| Hard links to the store's segments, and the length of the newest | Pins what compaction would free. |

The store only appends, so a moment is a list of files and one offset. Taking it is a read of memory on the loop, and the links and three or four syncs follow in the background, on each of the three nodes.
The ledger is not told. It could only repeat what the nodes said some time ago, and a node that has lost its files should not be believed to have them.

To make later checkpoints, the sender reads all the blocks that still differ at one moment, as an export does, and names the resulting root. These are the very blocks that the policy
judged not worth sending. So they get a bid of their own that every other outranks, and on a busy link only 256 bytes a second.

The first version bid only at a look that found no refresh due. Then the policy began to look minutes apart, so that one always was, and no checkpoint would have been made late in a stay.
That was found by reading, before any run. A checkpoint that is due now bids straight after a refresh.

The cost was measured in the day simulator, with `experiments/checkpoints/simulator.patch`, which has its sender obey the same policy. On day-crowded.toml at "Give a checkpoint its turn when a refresh is due at every look":

| Seed | On time without, of 328 | With | Sent in idle time | On a busy link |
|---|---|---|---|---|
| 1 | 304 | 304 | 33 MB | 2 MB |
| 2 | 306 | 306 | 32 MB | 2 MB |
| 3 | 307 | 306 | 33 MB | 3 MB |

Of seeds 4 to 10, one gained a move and the rest were unchanged. The simulator counts bytes, and not the processor time or the syncs that checkpoints take.
A real pair of runs was planned, and no machines could be had for it in time.

## Who may boot it

Two sites may hold checkpoints, and two operators may act at once. The name's registrar already decides such races for new desktops, and its name sync already makes sure that no site has the desktop.
So a recovery is a claim. A new ID would have needed no new command, but would have made every site erase its standby of the old one, this site included.

The model came first, and one of its rules was not in the product before: a site must not answer a name sync while a cutover from the lost site is open there. Without it the registrar
frees a name whose desktop is about to arrive. That hole was there for new desktops of the name too.

A lost desktop's name used to be free at once. After a disaster the natural thing is to run `bulk-create` again, which would have displaced the last copies. So a name with a standby is now kept.

## The site that comes back

| Option | |
|---|---|
| A site boots nothing until another has vouched for it | A site that starts while cut off would stay dark, and sites are meant to be independent. |
| It stays up, stops its desktops, and lets them be exported | Users' client files list its nodes first, and would be answered from its stale ledger for ever. |
| It asks for 600 ms, and exits if it is lost | Built. Its data is reached by starting it in isolation, which was tried. |

The first version believed any node that said so. That let one stolen node stop every site for good, so one site's word now holds only if nobody denies it.
The same word mends a site that missed the declaration: a new site used to wait for the lost one for ever, and every name that it was registrar of hung.

## What trying it found

The runbook was followed on nine one-core virtual machines in three sites, with 33 desktops at the site whose three machines were then destroyed. The 32 that had a standby were running again 1.9 s after the command.
Their checkpoints were 2 to 90 s older than the loss, with a median of 40 s, on links with room. A disk that took 50 ordered writes a second came back as exactly its first 3,630, the last acknowledged in the second that was shown.

That run showed two faults that the tests had not. Between the declaration and the recovery, `connect` quit and told its user that the desktop had been deleted. And `disk serve` could have gone on writing
to the older disk with a cache of the newer. A test on real nodes also caught a discard that reused the epoch of its grant, so that the registrar never heard of the deletion;
the simulation had passed only because it happened to discard at the registrar's own site.

## Left out

Only the latest checkpoint is kept. A node that replaces one of a standby's three gets no checkpoint until the next is made, which for a lost desktop is never.
A desktop with no standby gets none for safety's sake. The day simulator plays checkpoints only with the patch.
