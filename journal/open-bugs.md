# Open bugs that have no expected-to-fail test

The [README](../README.md#known-issues) has those with a test. Most of these are also conditions in [the guarantees](../docs/guarantees.md#not-promised), which does not make them limits.

## A regression

As a crowd of desktops first boots on nodes that share one disk, writes [wait over 500 ms more often](costs-of-version-5.md#the-rush-hour) than at 044f7a6.

## What a fix has left

Each bug's own file has the details.

| Bug | What is left |
|---|---|
| [wrong-memory-runs-on](bugs/wrong-memory-runs-on.md) | Where the pause has no room for a check, a write that the tracker misses in the last seconds runs until the source's hash finds it |
| [only-site-restore-revives-tokens](bugs/only-site-restore-revives-tokens.md) | A snapshot of the only site's whole disks revives tokens, and any restore of it revives operators' credentials |
| [disk-serve-outlives-restore](bugs/disk-serve-outlives-restore.md) | An open `disk serve` goes on after a restore in place |
| [leaver-token-opens-namesake](bugs/leaver-token-opens-namesake.md) | A leaver's desktop that is restored while the newcomer's site is silent keeps the name, unless `user remove` was run |
| [restart-erases-replaced-image](bugs/restart-erases-replaced-image.md) | An image that was replaced before the upgrade can still be erased early, if its file was once an erased desktop's |
| [private-layer-left-on-one-node](bugs/private-layer-left-on-one-node.md) | A create and a recovery do not wait for the second copy. The dry run does not foresee a refusal for want of it. The simulation has no invariant for collection |
| [foreign-ledger-same-names](bugs/foreign-ledger-same-names.md), [old-backup-mixes-stores](bugs/old-backup-mixes-stores.md), [v3-delete-erases-later-checkpoint](bugs/v3-delete-erases-later-checkpoint.md) | Some files of earlier releases are still not told apart |
| [api-ignores-unknown-fields](bugs/api-ignores-unknown-fields.md) | In the binary form, an empty field still means all |
| [yes-unbound-to-plan](bugs/yes-unbound-to-plan.md) | Nodes that have restarted forget a plan that was read on another machine |
| [names-differ-in-case](bugs/names-differ-in-case.md) | Images' names can still race |
| [evenly-filled-host-reboots](bugs/evenly-filled-host-reboots.md) | A failing host's desktop still reboots if its site's moves are paused, or if one of its reads is stuck in the kernel |
| [image-read-blocks-rescue](bugs/image-read-blocks-rescue.md) | A failing host cannot be drained once a read of its desktops' image has failed |
| [two-processors-run-stale-code](bugs/two-processors-run-stale-code.md) | On few cores, most moves of a busy emulated guest now [add over 500 ms](costs-of-version-5.md#a-busy-virtual-machine) to its user's round trip |
| [one-writer-starves-boots](bugs/one-writer-starves-boots.md) | A crowd of boots whose own writes outlast one boot's wait is no longer paced by them |
| [two-hung-disks-shown-running](bugs/two-hung-disks-shown-running.md) | Lists from other nodes stay stale |
| [full-tmp-stops-vms](bugs/full-tmp-stops-vms.md) | A boot that keeps failing for another reason stays on its node, with no alarm |
| [slow-guest-loses-keys](bugs/slow-guest-loses-keys.md) | A tablet's clicks can be lost if only the guest's processors stall |
| [ejected-card-stays-gone](bugs/ejected-card-stays-gone.md) | A guest that ejects its disk, restarts and is paused, all within a second, does not boot |
| [port-reset-before-server-reads](bugs/port-reset-before-server-reads.md) | A guest's server loses a closed client's unread input after 10 s, or when `connect` is stopped |
| [connect-to-stopped-follows-namesake](bugs/connect-to-stopped-follows-namesake.md) | An admin's `connect` can reach the namesake of a running desktop that it has never heard |
| [bulk-create-gives-desktop-away](bugs/bulk-create-gives-desktop-away.md) | `bulk-create` does not pass on the notice that a user is taken for a newcomer |

## Not attempted

- **Two owners.** `site recover --not-restored` is believed after a restore of whole disks. A stale copy from a backup in protocol version 2 runs until the sites have compared.
- **Erasure.** An order at a cut-off site is lost with that site. A copy that is set aside at a site which keeps no standby misses an erasure.
- **Restores and access.** A restored site that is cut off obeys a revoked admin, and trusts an expelled node. A site and a registrar that are both restored revive tokens. A revocation does not reach a site that is cut off.
- **A stolen node or a broken guest.** Nodes see bearer tokens, hosts believe gateways, a revoked admin's signature on a loss stays good, and any node can revoke or pause. QEMU runs as the daemon's user. A datagram can be replayed once after a restart.
- **Answers.** A list can miss a moving desktop, or have one that was deleted at a silent site. Clocks order some late orders, and a late `declare-lost` can lock out a node that is back. A source in doubt says `held`. Two sound machines that restart together raise a false alarm. `node remove` can leave no room for a failover. Some reasons and events are inexact. Nothing stops a move between accelerators.
- **Freezes and stalls.** Busy cores, an ailing replica with a second fault, and the saving of a busy guest's devices can pass 500 ms. A daemon's restart, a slow port and a crowd of reboots stall writes. A disk that stays full can cost a lease.
- **Availability.** One silent site holds moves after a power cut, and blocks some orders. Nothing levels a site after a failover. Dead clients fill a desktop's connections. TFTP fails from a guest. An import is refused if the node that it reaches lacks room, although the others have some.

## Seen once, and not explained

- On crowded cores, a rotten block that `site recover` had given up was still under its alarm a minute later.
- On crowded cores, `TestWaitingStandbysCostTheirLinkLittle` twice counted about 4,000 bytes a second, where it usually counts 70.
- A reboot of 9.1 s was listed as 7.5 s, and a slow reader of a guest's port stalled for 18 s and was reset. Both were at 044f7a6.
