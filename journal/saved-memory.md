# Saving a sleeper's memory, and loading it

[sleep](sleep.md) says what a save is to the ledger. This is about its bytes.

## The problem

A user waits for a waking, and the goal for 8 GiB is 5 s from disk. An earlier attempt kept saves as layers, and took 10 to 18 s. A sleeper should also free its RAM, which a file in the page cache does not.
A still guest's devices, TPM and sessions are in its memory already, since a move needs that. So a save is only memory, for every kind of guest.

## The roofline

For each GB that is not zeros, on one EPYC core: SHA-256 takes 0.53 s, S2's decoder 0.57 s, the fingerprint 0.08 s, and reading past the page cache 0.12 s. Fresh memory takes 0.4 s in huge pages and 1.3 s in small ones.
That is 1.7 core-seconds at best. The machine's disk reads 2 to 3 GB/s, and a save of programs is two thirds of their size. So the cores bind up to about six, and then the disk.

## The format

| Option | Why not, or why |
|---|---|
| The shelf's store | My first proposal, since it has hashes and an heir already. Pages lie there in the order in which they came, so a load from a cold disk would need a reader of its own anyway. Its index takes 1% of the memory's size while it is open |
| A raw sparse file, mapped by the guest | It would run before it was verified, and a rotten page would be found with the other copy out of reach |
| Compressing each 2 MiB as a whole | Smaller, but one rotten byte costs the stretch, and a move that wants one page unpacks 512. Not measured |
| **Pages as a store packs them, in stretches of 2 MiB, and one table** | Chosen. A stretch is one direct read and one huge page. Each page is unpacked into the guest and hashed there, so one pass both loads and verifies, and the table is the guest's tree |

Another node's copy is read through the same code, as a file on a stream. So there is one rule for fetching, mending and loading from a peer: take each page from the first copy in which it has its hash.
An error of the disk or the network never counts as damage, since "gone" makes the ledger give the memory up.

## Huge pages

The first version asked for one with each stretch, and spent 8 of 17 core-seconds on faults: each request waits for every busy core, so the region soon gave them up. These loads were of 3 GiB in 4, on four cores of a machine with a load of 170.

| | Core-seconds, in two runs |
|---|---|
| One stretch at a time | 9.4, 10.3 |
| The same, never giving up | 16.0, 6.4 |
| Small pages | 10.2, 8.7 |
| Small pages, with `MADV_POPULATE_WRITE` | 7.9, 8.4 |
| 32 stretches at a time, never giving up | 9.7, 6.3 |
| **32 at a time, ahead of the cores** | 7.0, 6.2 |

## With real guests

[performance.md](../docs/performance.md#sleep) has the times. Their saves were read past the page cache of a virtual machine, whose host may have had them in its own. With the machine's load at over 500, one sleep of that guest had not ended after a minute, since saving gives way to desktops.

Debian's Xfce desktop, with UEFI, a TPM and 2 GiB, had a line typed into Mousepad over VNC. It slept, moved to another site, lost its node there, and woke in 1.3 s. The line was on the screen, still unsaved, and could be continued. That was the third try: in the first two my script typed before the editor was ready.

## Not done

- Each sleep packs and writes all the memory, which is about 2.8 core-seconds for each GB, and each of the three readings that follow takes 1.4 more. A table could refer to the last save's file for unchanged pages.
- A load ahead is not paced, since a user may come to wait for it.
- A read that hangs on the node's own disk holds the load, and does not go to the other copy.
