# An interrupted import left a user's disk on the nodes

**Found by** a tester of the operator's tools.

**How it showed.** `desktop import` was stopped with Ctrl-C, and repeated with `--on`. After the desktop was erased, the first upload was still on the nodes, and nothing listed it.

**Cause.** The layer was kept before the ledger knew of it, and only the command itself ever asked for its erasure, and only after a refusal.

**The fix.** The ledger records a private upload before any node keeps the layer. The record ends with a desktop, or else with an erasure:

| The import ends by | Its erasure begins |
|---|---|
| Ctrl-C, a lost connection, or no second copy | Within a second, at its node's word |
| Its daemon's death | When the next daemon joins, or the node is given up |
| A desktop that is refused, or whose order fails | As the command removes the image's name, or once a pending claim is dropped |
| The command's death after the upload | After ten minutes, for which `image list` shows it |

An order to create a desktop that comes after the erasure is refused.

**Cost.** One more entry in the ledger for each import. The site must be in protocol version 5.

**Tests.** `TestImportsUnderFaults` on real nodes, `TestAnUploadEndsWithItsCallItsDaemonOrItsSender`, and the ledger's in `uploads_test.go`.

**Not chosen.** Erasing in the call's error path misses a daemon that dies, and a command that dies between its calls.
