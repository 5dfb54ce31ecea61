# What lists and plans miss of snapshots and off-site copies

**Open. Found by** the making of [the inventory](../inventory.md).

| How it shows | Cause, where it is known |
|---|---|
| A site's drain does not wait for scheduled snapshots, or for those whose desktop's site is silent or not upgraded. It only names them | A wait could have no end |
| A plan for a dead node or site cannot name the snapshots that only it had | No ledger lists snapshots |
| An off-site copy stays listed until its renewal if both nodes lose its layers, or if [three messages are lost](../off-site-copies.md) | Only a renewal confirms it |
| `desktop erase` does not list a site that a recovery has forgotten, whose snapshots [go later](forgotten-snapshots-outlive-erasure.md) | A recovered desktop lists only the sites with a standby |

**Tried.** The inventory has the options. None of these has a test.
