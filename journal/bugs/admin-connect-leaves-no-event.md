# An admin could use or copy anybody's desktop, and no event said so

**Found by** a tester who followed a support call through the history.

**Cause.** The gateway only logged whom it let in. Going through the API for other ways in found that `desktop export` only logged too. Opening a disk, issuing a token, assigning, restoring and recovering had events. Naming a private layer [is now refused](push-publishes-private-import.md).

**Fix.** The desktop's host records `session.open` at an operator's first packet on each channel, and `disk.export` before an export's first byte. Both wait on the node's disk while the site has no quorum.

| Option | Why not |
|---|---|
| Record it at the gateway | That may be at another site, or stolen |
| Record each session, or each stream with its service | A browser or a script opens thousands, and would push the orders out of the history. The host does not read which service a stream is for |
| Hold the packets until the ledger has the event | The thread that passes them serves every desktop of the node |

**Cost.** A visit has a further event after each move, and after each change of gateway.

**Test.** `TestEveryWayIntoADesktopLeavesAnEvent`.
