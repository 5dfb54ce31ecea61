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

## What an import recognises, and how rollouts and repairs go

These passages were taken from the manual for release 6.

A raw disk has no signature, so a file is taken to be raw unless it is recognised as something else. The files below are refused with the reason, and no image is made or changed.

| File | How it is recognised |
|---|---|
| Another format of disk, such as vmdk, vhd, vdi or qed, or a CD's image with no boot sector | Its signature |
| A compressed or encrypted file, an archive such as an `.ova`, a web page, a document or a program | Its signature. A text file of under 68 KiB is refused too. |
| A file named `.qcow2` that is not one, or a browser's unfinished download | Its name |
| A qcow2 that is encrypted, is marked corrupt, or has a backing file (but for a chain of exports in `desktop import`), a data file or extended L2 entries | Its header |
| A truncated file | A qcow2's tables. For a raw file, the size in its partition table, or in the LVM volume or the ext4, XFS, btrfs, F2FS, EROFS, SquashFS, NTFS or FAT file system that fills it. For any other, a size that is not a multiple of 512 bytes. |
| A file that is in use | QEMU has it open for writing, or it changes while it is read |

A file that has no partition table or known file system is doubtful if it is all text, begins like another type of file, or is under 4 KiB.
It is imported with a warning, and refused if it would replace an image. A blank disk is not doubtful.

- A node takes no layer that would leave it below the [floor](../docs/sick-nodes.md#a-full-disk) once its standbys had given way. It drops what it has fetched and logs why, and the next node fetches for the site. An import stops at the floor too.

`image skew` lists the nodes that lack each layer, and for an imported desktop's disk only those of its own site.

| | When | Pace |
|---|---|---|
| Scrubbing | Each node, about every `scrub_every` (a week) | 16 MiB/s. Nothing waits for it |
| `image verify [NAME] [--site S]` | On demand, on all nodes at once | As fast as an idle machine allows. A move that needs the layer waits for the check |

Both fetch only the bad blocks, from the LAN if they can, and with a move's priority. They read the disk itself and not the page cache,
as does a node's first check of each copy of its own. Every repair is in the node's log. `verify` prints each copy that was wrong:

```
read 9.1 MiB of layers: 5 good, 1 repaired, 0 bad, 0 absent

NODE     LAYER         STATE     PROBLEM
north/2  5be1c09a7d42  repaired  the block at offset 8192 of its file is damaged
```

It exits with 1 if a copy is left bad, or if no node has a layer of an image that a site lists. If no node has a good one, import the same disk on the same parent again, which gives the same layer.
`absent` counts nodes that have no copy, which `verify` does not fetch.

A node deletes its copy of a layer, or the part that it has fetched, when all of these hold:

1. For `collect_after` (a day), no image or desktop at the site has used the layer. This includes desktops that are stopped, deleted but restorable, being created, arriving or kept as a standby.
2. For as long, the node has not imported, fetched or served the layer, nor used it as an import's parent.
3. Two nodes of each other site say that they have the layer, or that their site does not need it. A copy that is known to be corrupt counts as none.
