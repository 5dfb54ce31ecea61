# Rolling out, scrubbing and collecting layers

These choices came from reading the fetch and link code. The alternatives were reasoned about and not built.

## A rollout is a flag on a named image

A separate table of rollouts would need an end, and so a record of which nodes are done. A flag that says "every node holds this" needs
neither: each node compares it with its folder once a second, which also covers a node that joins later or loses a file.
Plain names could not mean that, since the lab names images at sites that are meant to lack them.

One node a site fetches over the uplink. It is the first by name that is up, and not the leader, because an election would strand a partial file.
On 100 Mbit/s links, with a layer of 12,582,912 random bytes, two sites of three nodes received 13,255,680 and 13,258,216 bytes, headers and
the command's own calls included (`TestAPushedLayerEntersEachSiteOnce`).

A push is not queued for a silent site, as a pause is. Sites would pass it on with a node's key, and whoever can name an image chooses what new
desktops boot. It could also overwrite a newer image that was imported there meanwhile.

My first loop skipped a layer if there was a file for it. Reading it again showed that a rotten copy on the fetching node would hold up the whole site until
the next scrub, so it now uses the remembered verdict.

A run on 2 cores then left a rollout standing for a minute, on a cluster where a third site had copying ahead off. That site lacked the layer, but its
five-byte answer saying so was waiting for idle time like any other. Refusals now skip the schedule.

## A move cancels the idle fetch

Calls for one layer share a lock, so a move would have waited behind a rollout that the link was starving. Promoting the flow in place needs a
message against the stream's direction. A fetch can already be resumed from its partial file, so the move cancels it and asks again under
another stream name, which gives the sender the class. The price is one scan of the partial file.

## The background scrub does not use `Scrub`

`Scrub` drops the remembered verdict and holds the lock that a move's check needs, so each pass would have made a move wait for a whole layer
to be hashed. `Patrol` reads through a file of its own and takes no lock. Only when it finds a fault does the full check run.

## Collection asks the other sites

A site's own ledger is not enough: push to a site with a busy link, remove the name at the origin, and the only copies are unneeded where they lie.
A long wait alone makes that rare without preventing it. So before deleting, a node asks each other site which layers it needs and lacks,
and takes silence to mean all of them. One dead site therefore stops collection everywhere until it is declared lost. Disk space was judged the lesser loss.

## The finer rules of rollouts and collection

- One node of each site fetches the layer, and the others copy it over the LAN. An interrupted fetch resumes, unless another node has to take over.
- The fetch has the lowest priority on both uplinks. It goes before copying ahead if it may be a [patch](../docs/patch-day.md) for eight or more desktops that travel to or from the site: its image has the same bottom layer as theirs, or at most a quarter of their disks' size.

`image rm` removes only the image's name, and the space is freed later. A node deletes its copy of a layer, or the part that it has fetched, when all of these hold:

1. For `collect_after` (a day), no image or desktop at the site has used the layer. This includes desktops that are stopped, deleted but restorable, being created, arriving or kept as a standby.
2. For as long, the node has not imported, fetched or served the layer, nor used it as an import's parent.
3. No other site needs the layer and lacks it, as in the middle of a rollout. A copy that is known to be corrupt counts as none.

A node that is out of touch with its site deletes nothing. The site that an image was pushed from keeps its layers until every other has answered once, or is declared lost.
