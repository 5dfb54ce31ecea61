# Moving a real virtual machine

The stand-in keeps all its state in one memory region, reports nothing, and stops itself. QEMU does none of that. The aim was a second driver that
proved the data plane was not fitted to the first, by leaving it alone.

Unless said otherwise, figures are from the 2 GiB office guest (370,000 pages in use) under software emulation, moved between two sites at 100 Mbit/s, 80 ms and 1% loss.
The 32-core machine had a load of 45 to 110 throughout, so they rank choices and are no measure of the product. `docs/performance.md` has those.

## Where the devices' state goes

| Option | For | Against |
|---|---|---|
| A third volume beside memory and disk | Explicit | New frames, trees, standby files, checksums and reports, all unused by the stand-in |
| A blob in the last delta | Simple | A second diff mechanism. A first visit would carry ROMs and a whole framebuffer in the freeze |
| **The end of the memory region** | Diffed, hashed, kept in standbys and audited by code that exists | The guest gets 32 MiB less than `--memory` |

I took the third, and put the console and users' sessions there too. The data plane gained two calls, `Checkpoint` and `Restore`.

I expected the state to be the 386 KB of an earlier probe, but that guest had no screen. `x-ignore-shared` skips only RAM that is backed by a shared file, and no VGA device
takes such a backend, so video memory is in the stream: up to 16 MiB. There a page of zeros takes 9 bytes and any other 4,104, so one page that turns black shifts all the rest.
The supervisor therefore lifts each page out into a fixed slot, which leaves 101 KB. The sieve copies what it does not understand and is its own inverse on any input, so a
change in QEMU's format costs bytes and never correctness. QEMU 9's `mapped-ram` does the same job, but 7.2 lacks it.

QEMU saves devices only when stopped, so the slots are stale until then. Without checkpoints the forecast would not see the screen at all. With them, the small guest's
first last delta was 154 bytes when idle. The price is a stop of 13 to 29 ms, two or three times in a move.

## Finding the pages that QEMU wrote

| Tracker | A scan | Note |
|---|---|---|
| Comparing, on 1, 4 and 32 threads | 255, 192 and 167 ms (medians of 11) | The plan. READY is due 250 ms after the pause, and the round trip takes 80 |
| QEMU's own dirty log | Not built | No command hands the bitmap out, and 7.2 corrupted this guest when it migrated by that log |
| **The kernel's, inside QEMU** | 3.7 to 19 ms, median 7.4, with hashing (24 freezes) | |

I had assumed that comparing would scale with cores. On a busy machine it hardly did, and each sprint needs a scan as well as the freeze.

The kernel's tracker needs a userfaultfd that was opened by the process that writes. Only the opening is tied to that process: registering, protecting and scanning work from
any other. So the supervisor traces its child, swaps one system call for `userfaultfd`, lets the original run after all, and copies the descriptor out. A preloaded library
would do too, but needs a C compiler and a second file. Tracing waits until QEMU is up rather than stopping it at `exec`, because a wrapper script's `exec` would discard the address space.

## Loading before READY

Loading after RELEASE would hide 26 ms (median; at most 67) of the freeze behind the round trip, but a failure would then cost the desktop its memory. So it comes first.
QEMU loads once in its life, and loading may write to RAM. After an attempt that fails later, the destination throws the process away and fills another from the standby.
It does that inside the session, where the sender sees only a slow answer and so does not pause again.

The forecast at first left the devices out, and said 163 ms for freezes of 220 and 254. It now adds twice the quickest checkpoint.

## The lease, and a disk that does not answer

QMP's `stop` waits for the disk, and the usual reason for a lease to end is that the daemon, which is the disk, has gone. So the fence is `SIGSTOP`.
A timer inside QEMU would also cover a supervisor that hangs, but cannot be renewed from outside. Instead all of QEMU's contact with the world passes through the supervisor.

The same wait was a hole in the first version, which I found by reading: with the disk stalled, an abandoned attempt could not resume the guest until the disk came back, and a checkpoint
would freeze it for as long. Waiting for an idle disk before stopping only narrows that window. QEMU has a way to keep a failed request and retry it after `cont`, meant for full disks,
and it migrates such requests. So after 60 ms the supervisor fails whatever is in flight with `ENOSPC`, and turns a real one into `EIO`.

## The console

With a socket, bytes in the kernel's buffers at the pause belong to neither side. The console is two pipes, and the supervisor keeps QEMU's end of the input too,
so it can take back what QEMU has not read. The guest is never made to wait for a reader, since a kernel that prints would stall with it.

## VNC

The first version hung up at a move, for the viewer to reconnect. Common viewers do not, unasked. A plain proxy cannot continue the session, because QEMU's encodings share one zlib stream
with the viewer and a move may fall inside a message. But after a flush, any new deflater's blocks are a valid continuation of that stream. So the supervisor takes raw pixels from QEMU and
encodes small tiles itself, and all that must move fits the 64 bytes that a connection has.

Input needed more care than output. QEMU queues keys in state that it does not migrate, drops them while stopped, and ignores the release of a key that it did not see pressed,
which would leave that key repeating. The supervisor paces keys itself, releases them before a stop, and presses modifiers and buttons again afterwards.
TigerVNC 1.12 stayed connected through four moves while three lines were typed, and every character arrived once.

## What the guest feels beyond the freeze

A 10 ms pulse from inside the guest shows gaps about 45 ms longer than the freeze that the move reports. The suspect was the new QEMU's first touch of each page of the shared file.
I had the supervisor fault all of them in beforehand, with `process_vm_readv`, on alternate moves.

| | Gap less freeze, in ms | Cost of each load |
|---|---|---|
| As it is | 35, 36, 37, 43, 44, 48, 68, 69 | |
| Faulted in | 25, 48, 48, 51, 51, 72 | 0.8 s |

No gain, so it was dropped. The likelier cause is that a new QEMU must translate the guest's code again, which its own migration pays for too.

A profile of a return found no hot spot either: 2.9 core-seconds at the source, with the audit and the preload that follow, and 39% of it SHA-256. Returns to a preloaded standby took 0.8 to 2.0 s,
and to one that was still loading up to 6.8 s.

## A false alarm

After 24 moves the office guest's own check said that its terminal was broken. The screen showed `touchok: command not found`. The check had killed the typing script
while the space bar was down, so the next space was swallowed. A second check passed.

## Not tried

KVM. A desktop that draws busily on its VGA screen: the office guest draws in Xvfb, which is RAM. A network card, which would need its own fence and an address that moves. Booting a kernel from a node's own files, which I rejected: nodes could then differ in what a desktop runs.

## The steps of a move, as built

```mermaid
flowchart LR
  D[daemon] -- "control page, NBD, users' packets" --- S[supervisor]
  S -- "QMP, NBD, serial, VNC, signals" --- Q[QEMU]
  Q -.-> R[(RAM)]
  S -.-> E[("last 32 MiB")]
```

Each QEMU is run by a supervisor process, `driftdesk qemu`. The supervisor outlives the daemon, and QEMU dies with the supervisor. The guest's RAM and a further 32 MiB are one shared file, and a move copies that file as the desktop's memory.
Those 32 MiB hold the devices' state with the video memory, the console's recent bytes, users' sessions, and the packets that wait for them.

1. **Tracking.** The kernel notes QEMU's writes to RAM, as it does a stand-in's. To set that up the supervisor traces its child for one system call, which needs an x86-64 node that allows
   `ptrace` of a child. Elsewhere `tracker = "auto"` compares memory with a copy, which doubles the RAM in use and is too slow for a large guest on few cores.
2. **Saving devices ahead.** When a move begins, and twice a second while its pause is near, the guest stops for as long as it takes to save its devices. So their state goes in the
   rounds, and the last delta has only what changed since. These stops are not part of the freeze that a move reports. Copying ahead makes none.
   The forecast of the freeze cannot see what is drawn after the last such stop, so a screen full of video may cost several abandoned pauses, and then a refusal.
3. **The pause.** QEMU stops and saves its devices again, with `x-ignore-shared`. Disk requests that are not answered within 60 ms are saved with them, and made again after the resume.
   The devices' state has 1 MiB besides video memory, and is compressed if it needs more. If it cannot be saved, the attempt is abandoned and the guest runs on.
4. **The restore.** The destination checks the hashes, loads the devices into a waiting QEMU, and only then tells the source that it is ready. If they do not load, the move is refused
   with QEMU's reason and the desktop runs on at the source. QEMU loads only once, so after an attempt that fails later, the destination loads its standby afresh.

What a stale QEMU can do under each fault:

| Fault | What QEMU can still do |
|---|---|
| The daemon dies or hangs | Nothing. QEMU stops with the lease, and goes on if a daemon renews it. The guest sees its clock jump. |
| A whole node is paused past its lease, and wakes | QEMU may wake before the supervisor, and run until that is scheduled. It changes only its own memory, which is thrown away if the desktop has booted elsewhere. |
| The supervisor alone hangs | QEMU computes on past the lease, with no disk, console, screen or network, until the supervisor wakes or the daemon kills it. |

## A move's stops and refusals, in full

- The guest stops briefly when a move begins, and up to twice a second near its end, while QEMU saves its devices. That takes about a tenth of its time at most, and copying ahead makes no such stop.
  These stops are not part of the freeze that a move reports. One that passes 500 ms is listed as a stall, and a second has the move refused. So do 20 s in which no save was quick enough for a freeze.
- QEMU cannot stop until it has handed over every write in its disk's queues. A guest with over 192 MiB of them in flight is not stopped at all: its move waits, says so, and is refused after 20 s.
- If QEMU does not answer for 15 s, the move is refused.
- A new QEMU translates the guest's code afresh, which takes up to about 180 ms on a core of its own. For that **warm-up** it runs at a [higher priority](../docs/overload.md).
  A cutover keeps 100 ms free for it, and more if the new QEMU has had to wait for cores while it loaded the devices. If that does not fit, the guest resumes at the source, and 20 such pauses have the move refused.
  The reported freeze includes the warm-up, which counts until the guest writes to its console, or else until QEMU has all but stopped translating, which errs on the long side. The move's figures follow its arrival in a `move.measured` event.
- A screen full of video may cost several abandoned pauses, and then a refusal, because what it draws cannot be sent ahead.
- If the destination's QEMU cannot load the devices, the move is refused with QEMU's reason, and the guest runs on at the source.

## The finer rules of a guest's move

A virtual machine counts against its node's `memory` with [QEMU's own](../docs/sizing.md#ram). QEMU's cache of translated code is held to that share, so under emulation a guest whose working code outgrows it runs slower.

- The guest stops briefly when a move begins, and up to twice a second near its end, while QEMU saves its devices. That takes about a tenth of its time at most, and is not part of the reported freeze. A stop of over 500 ms is listed as a stall, and a second one has the move refused.
- Under emulation the new QEMU translates the guest's code afresh, which takes up to about 180 ms on a core of its own. The reported freeze includes this **warm-up**. If it would not fit, the guest resumes at the source and the move tries again, up to 20 times.
- A move is also refused, with the reason, if QEMU hangs for 15 s or cannot load the devices, or if for 20 s its saves are too slow or the guest has over 192 MiB of writes in flight.
- A screen full of video may cost several abandoned pauses, and then a refusal, because what it draws cannot be sent ahead.

Moves do not set the guest's clock back. It lags by about one round trip after a move, and that does not accumulate. Time lost in a move that is cancelled or refused is made up by the next that arrives.

## The machine's finer points, and what a move does to it

These passages were taken from the manual for release 6.

Boot a Linux guest with `init_on_free=1`, as that image does. Its kernel then fills freed memory with zeros, which cost a move nothing, and a first visit is [5 to 8% smaller](../docs/performance.md#a-real-desktops-refreshes).

| Part | What the guest has |
|---|---|
| Console | The first serial port. For Linux, boot with `console=ttyS0 8250.skip_txen_test=1`. Without the second, an occasional boot on two processors misjudges the port, and later disables it under a flood of output. |

Desktops, standbys, failovers and drains go to the nodes that can run QEMU. Install it on at least two nodes of a site, or `status` warns that a desktop could not fail over.
A node notices a missing QEMU within a second. It notices one that does not start only when a desktop first needs it, so run `driftdesk doctor` beforehand.
If no node of the site can run the desktop, or a move names one that cannot, the command is refused with QEMU's reason, before anything is sent.

A virtual machine counts against its node's `memory` with [QEMU's own](../docs/sizing.md#ram). QEMU's cache of translated code is held to that share, so under emulation a guest whose working code outgrows it runs slower.

A site keeps such desktops off a node that lacks `ovmf` or `swtpm`, and `driftdesk doctor` there names what is missing.

- The guest stops briefly when a move begins, and up to twice a second near its end, while QEMU saves its devices. That takes about a tenth of its time at most, and copying ahead makes no such stop.
  The reported freeze is at least the longest of these. One that passes 500 ms is listed as a stall, and a second has the move refused. So do 20 s in which no save was quick enough for a freeze.
- QEMU cannot stop until it has handed over every write in its disk's queues. A guest with over 192 MiB of them in flight is not stopped at all: its move waits, says so, and is refused after 20 s.
- If QEMU does not answer for 15 s, the move is refused.
- A new QEMU translates the guest's code afresh, which takes up to about 180 ms on a core of its own. For that **warm-up** it runs at a [higher priority](../docs/overload.md).
  A cutover keeps 140 ms free for it, and more if the new QEMU has had to wait for cores while it loaded the devices. If that does not fit, the guest resumes at the source, and 20 such pauses have the move refused.
  The reported freeze includes the warm-up, which counts until the guest writes to its console, or else until QEMU has all but stopped translating, which errs on the long side. The move's figures follow its arrival in a `move.measured` event.
- If the destination's QEMU cannot load the devices, the move is refused with QEMU's reason, and the guest runs on at the source.

QEMU cannot check a lease, so each runs under a supervisor process, `driftdesk qemu`, which stops it by a signal 200 ms before the lease ends. An emulated machine and its clocks have been paused 100 ms before that. After a renewal the guest goes on.
A second process also sends the signal, in case the supervisor hangs. When a paused node wakes, a stale QEMU may compute until either next runs. It has no disk, console, screen or network.
