# An export brought an erased desktop's disk back

**Found by** a tester.

**How it showed.** An imported desktop was erased during its export. Every node confirmed, and the host had the whole private layer again.

**Cause.** An erasure truncates a layer under its readers. The export took that for rot, and fetched the layer from a node that had yet to erase it.

**Fix.** The depot remembers what it has erased, and fetches it again only if the site needs it or an operator names it. That also covers scrubbing, `image verify` and moves, where a check in the export would not.

**Cost.** 32 bytes of memory for each erased layer, until the daemon restarts.

**Test.** `TestAReaderDoesNotBringBackAnErasedLayer` in the depot.
