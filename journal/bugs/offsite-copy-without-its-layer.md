# An off-site copy was listed after its only layer was lost

**Found by** a tester of release 6.

**How it showed.** The keeper of an imported desktop's first copy lost its disk before its peers had the private layer. `offsite list` still said that the desktop could be recovered.

**Cause.** A copy was confirmed once its keeper had the checkpoint. Moves waited for a second node to have the layers, and sessions for the disk alone did not.

**Fix.** The keeper confirms only once another node has the layers durably, and one has said that it keeps the checkpoint. A site in which only one node can store the layers refuses the copy.

**Cost.** A first copy waits for its layers to cross the LAN, and each confirmation for a peer's sync.

**Test.** `TestAnOffsiteCopyCountsOnlyOnceTwoNodesHaveItsLayers` on real nodes.
