# Eight bugs that became assumptions

## The problem

Eight open bugs each had an argument that no design removes them. Every fix of the first three had inferred more from less, and left a rarer case. Listing them as bugs told an operator nothing that they could act on.
So each argument was checked against the code by a model that had not written it, which tried to break it. Those that held became the [assumptions and limits](../docs/guarantees.md#assumptions) of the manual.

## Verdicts

| Bug | What was tried against the argument | Verdict |
|---|---|---|
| [two-old-disks-boot-unnoticed](bugs/two-old-disks-boot-unnoticed.md) | A counter outside the disk, such as a TPM's, would tell the histories apart. It is too slow for a write, and a virtual machine's goes back with its snapshot. Raised once a second, it would only do what logbooks do | Holds, but the proposed wording did not: see below |
| [put-back-with-memory](bugs/put-back-with-memory.md) | The date: a node that is put back finds it behind. So does one that was paused with its clocks, and a time server may set it first | Holds |
| [only-site-restore-revives-tokens](bugs/only-site-restore-revives-tokens.md) | The operator's client could remember the revocation, but the revoked user does not come through it | Holds for unannounced snapshots. It says nothing of a restore that shows, see below |
| [vmclock-save-reboots](bugs/vmclock-save-reboots.md) | Resuming if the peers have heard nothing later than the node's own clock. A reply to a user can fall between two pings, and a gateway on the same node keeps no record elsewhere | Holds. It loses no write, and users are told |
| [clock-stands-still](bugs/clock-stands-still.md) | A watchdog or a deadline timer stands still with the rest. Asking before each instruction is no lease | Holds. The stale guest's writes and outward bytes are still refused |
| [late-declare-lost-node](bugs/late-declare-lost-node.md) | A deadline inside the entry. Replicas must apply it alike at any later time, so it can be judged only by the log, which is the same in both histories | Holds. The command says "the order may yet be carried out" |
| [truncated-raw-imported](bugs/truncated-raw-imported.md) | Refusing sizes that are not round. Downloads are cut at round sizes too, and real disks have odd ones | Holds. `--sha256` lets the caller say what it knows |
| [unix-socket-never-reset](bugs/unix-socket-never-reset.md) | Taking the client's own descriptor with `pidfd_getfd`, to send the byte for it. That needs the right to trace the client, which Yama denies by default. It was not run | Holds |

## What did not hold

**The wording.** The proposal was "unannounced, at most one disk of a site goes back". That allows one announced restore, or one lost disk, beside one unannounced snapshot. `needsLeave` then knows of one bad disk, the third may lag, and the desktop boots without a write.
So the manual allows the unannounced one only while the others are sound.

**Operators' credentials.** The bug's row also said that any restore of an only site revives them, which its argument does not cover. They are revoked in the roster, which lies beside the keys. `node backup` leaves that out and `node restore` leaves it alone, so neither revives one.
A snapshot may take the roster back, so `node restore --in-place` marks the folder of the keys too, and an only site then holds every order until somebody at its machines answers for a credential.

**All of several sites.** The same bug's file said that a restore of every site revives tokens. That is so even if each restore is announced, and no argument covers it: any site's answer to the review counts as remembering, though that site knows that it was restored too.
It [has since been fixed](bugs/restore-of-every-site-revives-tokens.md). A site could count only answers from an [era](outliving-a-restart.md) that it has on record, but eras are exchanged only with witnesses and after restarts. The promise of revocation excludes the case in so many words.

## How a restore is announced

| Option | Why not |
|---|---|
| A file `restored`, which the daemon reports to its ledger | A new field in every join, and a second path to the same rules |
| New identities for restored nodes, as in etcd | The roster would have to change while the site is down |
| **Spoil each desktop's imprint, and remove the incarnation's file** | Chosen. Copied files already show in just that way, so every rule and test of a visible restore applies |

`node restore FILE` unpacks beside the final place and checks the owner first, so a refused backup changes nothing. Go's tar reader takes a cut between two entries for the end of the archive, so the command checks for the end marker.
`--in-place` exists because a snapshot of a volume cannot be unpacked into an empty folder, and it is the one kind of restore that leaves no trace.

A node that had no desktop's folder had nothing to mark, so the data folder now has an imprint too.
