# A restored data folder brought back an erased desktop's private layer

**Found by** a tester. The manual admitted it.

**How it showed.** An imported desktop was erased, and a node was then restored from an earlier backup. The imported disk stayed on it for a day, or for longer while another site was silent.

**Cause.** An erasure ends once every node has answered, and nothing then said which layer it had named.

**Fix.** The ledger keeps the hashes of the last 4,096 private layers that it has had erased. A daemon erases those that it finds as it starts, unless something needs them again.
The label of the desktop's folder names the layer too, but an import goes to every node, and most have no such folder.

**Cost.** Up to 136 KiB of ledger. It needs protocol version 3.

**Test.** `TestARestoredNodeErasesAPrivateLayerAgain` in `internal/lab/e2e`.
