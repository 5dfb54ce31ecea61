# A planned restart of a daemon

The goal was that an upgrade holds no write and no connection for over 500 ms ([the bug](bugs/daemon-restart-stalls.md)). Nobody had measured where the time went.

## Where it went

`TestMeasureRestarts` restarts the three nodes of a site in turn, nine times in each way. Six desktops write, and three users type from 80 ms away with 1% loss.
All nine daemons shared three cores of a virtual machine whose load was 100 to 240, with their data on a tmpfs. Each row is one run, so the differences of under 100 ms mean little.

| Longest wait for a disk in a restart: median, worst | Stop and start | Kill and start | Reload |
|---|---|---|---|
| a13456c3, overlays of 0.5 MiB | 615, 1,032 ms | 543, 1,091 | |
| With the leader's handover and a prompt first lease | 120, 153 | 154, 231 | 80, 128 |
| That, with overlays of 2 GiB | **933, 1,612** | 1,196, 1,787 | 88, 165 |
| With other hosts' replicas opened once the node's own are open | 693, 977 | 557, 768 | 65, 82 |
| With those opened once its own answer (kept) | 462, **656** | 500, 765 | 65, 98 |

The longest wait on a connection, with its 80 ms, was 556 ms in the first row, 457 in the third, and 265 in the last. In a reload it was never over 113.

There were three parts.

1. **An election, 450 ms.** If the daemon had led, the others waited out their timers. Its own successor could have told them, and did not.
2. **Ticks, up to 250 ms.** A new daemon waited for a heartbeat to learn the leader, for its own tick to ask for a lease, and for another heartbeat to have it confirmed.
3. **Indexing, 80 ms of a core for each GiB** that a desktop has written (`BenchmarkResume`), for every replica on the node. No test had shown it, since their disks are tiny. By arithmetic, a node with 100 desktops of 4 GiB and 200 of its neighbours' spends 96 core-seconds, and then hashes each base layer's index too.

I had expected connections to be the hard part. They needed nothing: a closed port sends the client to another gateway at once, and the desktop's end is in the desktop.

## The options

| Option | Verdict |
|---|---|
| Hand over the lead before stopping, have a restarted leader stand at once, and answer a new daemon without waiting for a tick | Built. These are Raft's own steps taken sooner, so no rule changes. The second is for a crash, and for the daemon of 7abad894, which hands nothing over |
| Drain the node on SIGTERM | It takes minutes and spare RAM, freezes every desktop once, and the release that is being replaced would not do it |
| Hand stores and sockets to a running successor | Every piece of state would need a format between releases. Sockets gain nothing, as above |
| Leave each index in `run_dir` | It would serve a plain stop and start. But it is a second format whose hashes nobody checks, it takes 10 MB of tmpfs for each GiB, and 7abad894 leaves none |
| Index faster, by runs of pages (`experiments/fleet/batched-index.patch`) | 218 to 163 ms in the quieter of two pairs. The rest is hashing the tree and faulting in new memory. Left out |
| Open the node's own desktops first | Built, for the third and fourth rows' gain. The first version let the others start while the peers were still being asked, and they took the cores |
| **A successor that reads first** | Built, as `node reload` |

## The successor

Nearly all of the indexing is of sealed segments, which never change. The successor reads those and the layers' indexes while the old daemon serves, and writes nothing. It then sends SIGTERM, waits for the lock, and starts as any daemon does.
An index is used only if the store still begins with the very files that were read, by inode and date of change. Otherwise that one store is read afresh. So the old daemon need know nothing, and a reload works over 7abad894.

| Who starts it | |
|---|---|
| The old daemon, on a signal | 7abad894 would ignore the signal. The command could not report a failure, and a new unit's limits would not apply |
| `setsid --fork` in the unit | A stop or a second reload during the reading would leave a daemon that systemd does not know |
| `node reload`, which waits | Chosen. It names the new main process to systemd before it lets that go on. It never reaps it, or systemd would miss its death |

I ran the unit under systemd 252 as a user's service, without `User=` and the sandbox. Three nodes of 7abad894 were reloaded onto this release, and one then twice at once. A reload with a bad file failed and changed nothing, and a reloaded daemon that was killed was restarted. Each desktop kept its process.
The package's `postinst` itself, and the unit as a system service, were not run. When they were, [a stop after a reload was a crash](bugs/stop-after-reload-kills.md).

## What is left

- A stop and a start, or a crash, still waits for the indexing of the node's own desktops. That is over 500 ms from about 4 GiB of overlays for each core.
- A store that is compacted in the last moment before a reload is indexed afresh, which its desktop waits for.
- The newest segment, of up to 64 MiB, is always read after the old daemon has gone, and so is the ledger. Neither was measured on a real disk with a cold cache, nor with hundreds of desktops or with QEMU.
- For some seconds the node holds its indexes twice.
