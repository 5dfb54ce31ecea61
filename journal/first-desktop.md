# From nothing to a desktop in a browser

**The goal:** from the package and the manual alone, three sites go from nothing to a user at a graphical UEFI desktop in under 20 minutes, and that desktop then moves. It took **11 minutes 6 s**, on the second try. The first found the faults below.

## The machines

Nine minimal Debian 12 systems under `systemd-nspawn`, as in [first-use.md](first-use.md), so the package's own unit ran the daemons as its own user. Each site had a router, with a token bucket of 100 Mbit/s each way and no delay or loss. The user had Chromium on a fourth such link. Guests were emulated.

What a real operator would not have:

- A script typed the manual's commands, so no time went on reading or typing. It left out `key backup`, LUKS and a time daemon.
- The names, and a wildcard certificate that the browser trusted, were there beforehand.
- The packages were installed once, from a nearby mirror, and that system was cloned nine times.
- Data was on a tmpfs, for which `doctor` rightly failed.

Against that, everything up to the moves ran at a low priority, on 20 cores of a machine whose load was 60 to 190.

## The second try, at fc8c9809

Building the package took 41 s more.

| Done | After |
|---|---|
| The package and QEMU are installed, and the image's build begins | 0:21 |
| Nine nodes have joined | 0:36 |
| The page is on, and `status` has no alarm | 0:46 |
| The image is built | 5:15 |
| It is imported, and the desktop and its token are made | 5:53 |
| The user has followed the link, and chosen Open | 5:59 |
| Xfce is on the screen, under Secure Boot | **11:06** |
| She has opened a terminal, and the desktop has moved | 11:57 |

The image reached the other sites while the guest booted. So nearly all the time is `mmdebstrap` and an emulated boot.

For three moves, the nodes were given eight cores ahead of other work. The user typed throughout, and lost no key.

| Move | Time | Sent | Freeze |
|---|---|---|---|
| A first visit | 4.3 s | 35 MiB | 434 ms |
| Another | 3.5 s | 34 MiB | 344 ms |
| The return | 0.3 s | 1 MiB | 294 ms |

## What tripped on the first try

| What happened | Mended by |
|---|---|
| The first steps joined nodes by IP address, and led only to SSH. The page's certificate then did not fit. Only a node's log said so, and it took nine `roster readdress` and a new token | The steps use names, turn the page on before any token, and end in the browser. `doctor` checks the page |
| In a container that forbids `pidfd_getfd`, `doctor` said that the kernel tracks writes, while virtual machines fell back to comparing | It starts its trial QEMU with the kernel's tracker, and quotes the error |
| `doctor` did not look for `ovmf` or `swtpm` | It does |
| `apt install qemu-system-x86 ovmf swtpm` brought 328 packages and 895 MB, in 78 s | `--no-install-recommends`: 55 and 143 MB, in under 20 s |
| `driftdesk-build-image --help` gave an error of `mktemp` | A line of usage |
| The build failed after four minutes, for lack of `mkfs.ext4` | All tools are looked for first |
| **Every RDP session ended as it began.** The image had never been logged into that way | `xauth`, on which Debian's xrdp does not depend. `fuse3` came after the trial, for the user's drives |
| Xfce was denied the right to shut down or restart | `polkitd` |
| The screen was black for over five minutes | systemd's progress goes to it. It is still nearly blank before systemd starts, and while Xfce does |

The first try's one move had a **freeze of 557 ms**, which was reported as a stall. It ran at a low priority under a load of 70, with the comparing tracker. That is the limit for emulated guests on crowded cores in docs/guarantees.md.

These worked at once: `--user-data` (a password), `--ssh-key`, the clipboard both ways with accents, and the screen taking the window's size.

## What is left

- RDP opens a second session, and not the one in the browser.
- For a few seconds after a site's third node joins, `status` has alarms that speak of a restart.
- Xfce offers Lock Screen, and no locker is installed. Log Out should lead to a login that asks for a password, which the user may never have set; a restart logs her in again. Neither was tried.
- No test builds the desktop image, since that needs a mirror and minutes.

## The lines that the demo prints

These passages were taken from the manual for release 6.

| Line | Meaning |
|---|---|
| round trip before | The median, from the request for the move until its cutover |
| round trip after | The median, once the desktop has arrived |
| freeze that the client saw | The longest time between two replies, from the request on |
| sent | Memory and disk, after encoding. Copying ahead is off, so that this is all of it. |
