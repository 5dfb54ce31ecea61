# The promises, checked again

After the day's changes to the sender, replication, orders and standbys, a model that wrote none of the product listed its promises and ran [the audit](../tools/audit/README.md) against them.

## The promises

These come from the brief, the README and `docs/`. The last column names the audit's rule, or says that this check does not reach the promise.

| Promise | Where | Checked by |
|---|---|---|
| At most one node runs a desktop | Brief, README, guarantees | `one-owner`. For a virtual machine only by its supervisor's control page, and not by QEMU's own work |
| Epochs rise | The same | `epochs` |
| A stale owner's writes are refused | The same | Only by its effect: a client on the isolated host must read back what that acknowledged |
| An acknowledged write survives moves, a node's loss and a site's power cut, and reads return it | The same | `disk` |
| Memory and disk match after a move, by checksum | The same | `checksums`, which believes the nodes; `memory` and `disk`, which do not |
| A freeze is at most 500 ms, or the desktop runs on | The same | `freeze`, `outcomes` |
| A wrong or rotten layer never reaches a disk | Brief, images | `disk`, with `rotten-layer`. Not images that differ between sites |
| A move that cannot converge is refused | Brief, moves | No. `scenarios/thirty.toml` and `freeze.toml` do |
| A connection loses and repeats no byte, gets none from a stale epoch, and ends only at a reboot, which is told | README, guarantees, connections | `stream`, `stale-output`, `connection` |
| A move adds at most 500 ms to a round trip; a client leaves a dead gateway, and resumes within a second | The same | `wait` |
| A dead host's desktop boots within 4 s of `failover_after`, and any other keeps its memory | Guarantees, node | `recovery`, `memory` |
| A daemon's restart, an upgrade, a drain and a pause of moves reboot nobody | Operations, upkeep | `memory`, `freeze` |
| Two releases work together, also with each other's commands | Guarantees, upkeep | Every rule, in the mixed stage |
| One slow disk stalls no write and closes no site | Guarantees, sick nodes | `freeze`, `wait` and `outcomes`, which it does not excuse. Writes through `disk serve` are held only to 4 s |
| A full disk stops neither the ledger nor a lease, and a refusal names the node | The same | `requests`, `outcomes` |
| A sick node is noticed, gets nothing new, and regains its standing | Sick nodes | `reports` and `recovery`, for its alarm. Not what is placed there |
| Saved notes survive a reboot | Guarantees, stand-in | `notes`. Not the page's own script |
| A revoked token stops within a second, and `connect` exits with 3 | Guarantees, users | `tokens`. Not expiry, roles or expulsion |
| A late order undoes no later one, and spares a name's next desktop | Guarantees, desktops | `orders` |
| A deleted desktop is restored with every write; an erased one leaves no unlisted copy | The same | `orders`, `disk`, `erasure`. Not the clock that erases it |
| A request is durable, a repeat starts nothing, a later one supersedes, and a cancel is final | Architecture, command line | `requests`, `outcomes` |
| Long stops are listed, and a move reports its freeze | Guarantees, command line | `reports` |
| `disk serve` waits and does not fail | Command line | `disk`, `recovery` |
| A lost site's desktops are listed and boot in a higher epoch, from a disk of one moment no older than was said. The site's return runs nothing, and others go on | Guarantees, lost site | `lost-site`. Not that the old site's disks are left whole, and not with a second fault |
| A virtual machine keeps its memory, disk and console through moves and faults | QEMU | `memory`, `disk`, `stream` and the rules of timing |
| Its ports, its guards, its clock, its screen and its shutdown | Guest network, QEMU | No |
| `desktop ready`, forecasts, reports, metrics and events tell the truth | Desktops, upkeep, rush, monitoring | No |
| Imports and exports are exact; sheets; following; users' allowances; keys and roles | Images, desktops, users, security | No |
| A crowd of requests stops nobody; shares of the link; on-time shares and other figures | Overload, moves, performance | No. The scenarios do |

## Can it see a breach?

| Build | Result |
|---|---|
| 5ede9da, 100 s | 21 delayed orders took effect, of which 10 erased a desktop. Nothing else |
| `resume-on-a-timeout` planted, 18 isolations of a site | `one-owner`, `epochs` and `disk`, 435 times in all |
| `acknowledge-before-replicating` planted, 17 isolations of a node | **Missed**, as the first audit had missed it. Each `disk serve` began on the host, but the desktop left within seconds, so hardly any client was on a host when that was cut off |
| The same, with most clients following the host, 23 isolations | `disk`, 1,438 times |
