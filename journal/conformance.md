# The code's assumptions, checked against their sources

A model read five interfaces beside their specifications or source. Every mismatch that could give a wrong answer was in `internal/consensus`.
No stored or wire format changed.

| Package | Read against | Fixed |
|---|---|---|
| `consensus` | `go.etcd.io/raft/v3` 3.7.0: `raft.go`, `rawnode.go`, `read_only.go`, `storage.go`, and the notes in `doc.go` | Six, below |
| `nbd` | `doc/proto.md` of NetworkBlockDevice/nbd, at `014ba1aa` | None |
| `memory` | Excerpts of `ioctl_pagemap_scan(2)` and of the kernel's `pagemap.rst` and `userfaultfd.rst`, and Linux commit `40de8160` | None |
| `qmp`, `guest/qemu` | QEMU's `docs/interop/qmp-spec.rst`, and excerpts of `qmp_cont`, `migration_iteration_finish` and `migrate_fd_cleanup` | None |
| `kv` | Redis 7.0.15 itself, by `TestRepliesAreThoseOfARealRedis`, and excerpts of the RESP specification | None |

## Raft

Each fix has a test in `internal/consensus` that fails without it. The simulation's default seeds passed before any of them.

**One term could have two logs.** With asynchronous storage, Raft asks for votes before the candidate's term is on its disk, and the two other voters are a majority.
If that leader's daemon restarted before the write, a voter that had received none of its entries granted it the same term again. In the test, two nodes then applied
different entries at one index. A voter now ignores a request that it has already granted, and the candidate wins the next term instead. Holding the request until the disk
answers would also be safe, but it would leave a candidate with a full disk in a term that nobody else hears of, and so without a lease.

**A lone voter confirmed barriers too soon.** Raft holds a `ReadIndex` until the leader has committed in its own term, except when it is the only voter, as after `site recover`
with one survivor. The commit index is not synced, so after a restart it granted leases that missed the last committed entry, against L1. The member now drops such requests, and they are repeated a tick later.

**A crash could leave a member two changes of the group behind.** Raft applies a change when it is committed, which is safe only if a log that holds one change knows the one before to be committed.
The commit index is a separate record after the entries, and a crash can keep them without it. Adding a voter and demoting another gives two groups with disjoint majorities.
Reading a log now raises its commit index to the last change but one. The test checks that index: the split itself was argued, not reproduced.

**A full disk lost its lease after an election or one lost append.** Such a node acknowledges nothing, so the leader keeps probing from the same index, and Raft ignores
all of an append that starts below the commit index. The refusal that asks for a lost append waited for the disk too. A node without a lease sends no heartbeat, so its desktops would then be revoked.
The member now cuts the committed entries off an append, and sends refusals at once. Raft's comment in `send` calls that likely safe but unverified. A refusal moves only the leader's `Next`, never its `Match`.

**Two panics.** Removing the last voter panics in `ApplyConfChange`, and would again at each restart, so `Rebalance` now promotes a spare first.
A forced log that arrived while another was being written started Raft with the wrong applied index, so only the latest now starts it.

These held: votes and acknowledgements wait for the sync, local messages keep their order, a snapshot names the node that it is sent to, and a lost snapshot is sent again.
Confirming entries to itself before they are durable departs from the library's contract on purpose, for the reason in [leases.md](leases.md).

## Left as it is

| Where | Difference | Why |
|---|---|---|
| NBD | The server drops the connection where the specification would have `ESHUTDOWN`. The client drops it to cancel a request, and after a refused export | Only a request with no answer is repeated at the next daemon: see [nbd.md](nbd.md) |
| NBD | The client does not disconnect on `ESHUTDOWN`. `NO_HOLE` is accepted, and reserves no space | The client talks only to this server. A zeroed range reads as zeros either way |
| Kernel | Before `40de8160`, a scan skips a range that has lost its whole page table | That commit's case is `MADV_DONTNEED` on a huge page. Nothing here discards a guest's pages through its mapping, and QEMU has no balloon |
| QMP | `x-ignore-shared` is experimental, and may be withdrawn | A QEMU that lacks it fails as the desktop starts, and not in a move |
| QMP | `cont` can be refused just after the event that says a migration is complete | `save` also waits for the stream to close, which comes later. Its comment now says so |
| Redis | `CONFIG GET` takes no patterns. `MULTI` is unknown, so the commands that follow it run at once | [stand-in.md](../docs/dev/stand-in.md) lists the commands, and a client gets an error for both `MULTI` and `EXEC` |

## Not checked

The copy of the NBD specification has `NBD_OPT_GO` and `WRITE_ZEROES` only as links to extensions, so those were not compared with a text.
The QEMU excerpts are from several versions, and not from 7.2 alone. No kernel before 7.3 was run.
