# With no guest named, the stand-in wrote over a real image's disk

**Found by** a tester, who left out `--guest qemu`.

**How it showed.** The desktop was listed as running. With a Debian image the stand-in had written 83 MiB over its disk after 5 s.

**Cause.** The default guest was the stand-in whatever the disk held, in the command, the sheets and the API alike.

**Fix.** `guest/choice` reads the disk's first 128 KiB. What boots gets a virtual machine. A stand-in that nobody named writes only where nothing is recognized. The node decides, so every client gets the same.

| Option | Why not |
|---|---|
| Record the content in the ledger at import | It needs a new protocol version, and images of earlier releases would still have to be read. |
| Refuse a bare file system | Scripts that make a test image with `mkfs` would stop. A stand-in with its disk off keeps them going, and the answer says so. |
| Have the stand-in itself refuse at boot | The desktop would exist and never start, and the stand-in cannot know whether it was named. |
| `blkid` | The demo needs only Go. |

**Cost.** A create that names no guest reads the image first, so a node that lacks a layer fetches it before the name is claimed. One disk of random bytes in 65,536 looks bootable, as it would to a BIOS.
A node of bd0bd81 still makes a stand-in of such a request. `desktop import` reads the file itself, so that no such node writes over somebody's only disk.

**Second fix.** A tester imported a bare file system with a workload file that had only comments. `desktop import` took the kind that was chosen, and dropped the profile that keeps it off the disk. It now takes both.

**Test.** `TestAWorkloadThatSaysNothingWritesOverNoImportedFileSystem`, `TestADesktopGetsTheGuestThatItsDiskIsFor` on real nodes, and those of `guest/choice`.
