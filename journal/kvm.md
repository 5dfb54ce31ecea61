# KVM, on machines that cannot run it

**No guest has run under KVM.** What follows comes from reading QEMU's and Linux's source, and from tests in which a wrapper gives emulation to whoever asks for KVM.

## The problem

Emulation is too slow for an office: the desktop image takes minutes to boot. KVM was a node's setting, off by default, and nothing compared two nodes. Every cluster that turned it on would pass through a state in which guests moved between accelerators. A reading of the source found four more faults, listed below.

## How a node decides

| Check | Here | Why not, or why |
|---|---|---|
| `/dev/kvm` exists | Says yes | Wrong on these very machines |
| `-accel kvm:tcg`, QEMU's own fallback | Not tried | It falls back only if KVM does not open, and the daemon would not know what it got |
| The existing trial, a QEMU that starts stopped | Not tried | It runs no instruction, so it passes on a KVM that hangs |
| **Boot one sector through SeaBIOS,** on a Q35 with SMM and an enforced x86-64-v3 | Says no in 0.05 s, and lists 17 missing features | It asks all that any desktop will. Under emulation it takes 0.12 s, so its bound is 5 s |

The sector prints the vendor that CPUID gives it. That is the proof that it ran, and also the vendor as a guest sees it.

The check runs when a virtual machine first needs it, so a daemon's start does not wait, and a node of stand-ins never runs it. A yes stands until the daemon ends. A no is tried again when it is next asked for after a minute, in the background, since one crowded moment should not cost a node KVM.
A processor older than x86-64-v3 gets a no, though it could run v2 guests. One verdict was simpler than one for each kind of hardware.

`auto` is the default, though untested, because the alternative is a default that nobody can work on. The changelog says how to keep emulating. Local clusters write `tcg` into their settings, so the lab and CI do the same on any machine.

## Where a guest's accelerator is kept

| Place | Verdict |
|---|---|
| The desktop's settings in the ledger, as the board and processor are | It belongs to a boot and not to a desktop. A failover to a node without KVM should boot, slowly |
| A ledger record of each boot, and of each node's KVM | The site could then choose a node that matches. But it needs new commands, and a part in the handoff. Not built |
| The supervisor's part of the memory, as the device model is | That arrives last, and QEMU must be started with its accelerator before any memory comes |
| **The process's `guest.Config`, and a field of the hello** | Chosen. The supervisor hands it to each new daemon, so it lasts exactly as long as the boot |

The value is `tcg`, or `kvm/` and the vendor. The receiver compares it before its welcome, so for dry runs, standbys and moves inside a site too. Off-site copies and stopped desktops carry none.

What that costs:

- In a site of unlike machines, the ledger may choose a node that refuses, though another would do. An operator can name the node.
- A node that loads a standby ahead of time must guess, and takes its own best. An emulated guest that returns to a node with KVM is loaded afresh.

A guest of bd0bd81 says nothing. That release asked for one setting throughout a cluster, so the guest gets KVM only where the setting is `kvm`. If its saved devices then have no `kvmclock`, it is refused at the load. While a node of that release answers, `auto` boots under emulation, since that node could not take the guest.

## What the reading found

| Fault | Mended by | Still unknown |
|---|---|---|
| A guest could move between Intel and AMD | The vendor in the hello | Moves between cycle counters of different rates, which `kvm-clock` should absorb |
| Each stop set the clock back for good | A load adds to the stream's `kvmclock` what it adds to QEMU's other clocks. QEMU hands that value to `KVM_SET_CLOCK` | The cycle counter is not put forward, so Linux may call it unstable. QEMU ignores the value if its host's clock is not stable |
| The freeze left out the warm-up | The page faults of QEMU's threads count in place of translated blocks. Linux charges faults in `get_user_pages` to the thread | Ten faults to a block is a guess |
| A QEMU that was taken over could signal its fence or the daemon | Landlock's scope for signals, from Linux 6.12. This one is tested for real | |

Not mended: after a lapse of its lease, a guest is woken by SIGCONT, which does not tell it that it was paused. After more than 20 s Linux may log a soft lockup. Only `cont` tells it, and the processors run before the monitor could say that.

## The tests

`go test -tags external ./internal/guest/qemu -run UnderKVM -v` runs a Linux guest through moves, a lost five seconds and a lapsed lease, wherever the check passes. Here those three skip. I ran their bodies once under emulation, so that at least they are sound as tests.
The decisions are tested with a fake verdict, and their wiring on nine real nodes with two feigned vendors.
