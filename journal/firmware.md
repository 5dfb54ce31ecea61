# UEFI, a TPM, and a processor for each desktop

**The problem.** A disk that needs UEFI imported without a word, and hung while it was listed as running. UEFI brings two stores that a BIOS lacks: the firmware's variables and a TPM's state.
Losing either can lock a user out of an encrypted disk, so they need every promise that the disk has.

## Where the state lives

| Option | Verdict |
|---|---|
| In the guest's memory, as the devices are | It moves, but a failover loses it |
| In the ledger | 540 KB of variables a desktop, and a snapshot or a checkpoint would not have the state of its own moment |
| A second volume | Replication, transfers, checkpoints, snapshots and erasure would each learn of it |
| At a fixed place in the disk, with a view that hides it | Every reader of a disk must apply the view, and one that forgets exports a corrupt disk |
| **The disk's last 2 MiB, which QEMU is not shown** | Chosen. Nothing outside the driver knows. An export carries it, so an imported desktop opens its sealed key |

The price is that a disk which grows leaves the area behind. The next boot brings it to the end, from the former sizes that the guest's settings list. That also serves a rollback to a snapshot of a smaller disk.
That list proved too weak, and [the area is now found from the disk itself](firmware-follows-the-disk.md).

## Three things that QEMU does

- **It reads the flash as it starts,** and a guest's process is made before it has a lease, under which alone the disk may be read. By my reading `--preconfig` makes the screen before its device, and writing the flash through the debugger's stub is a trick.
  So QEMU simply waits in that read. Its RAM is mapped by then, which is all that the dirty tracker needs.
- **It writes the flash back for each byte that the firmware programs.** A replicated write for each would make a boot take thousands of syncs. So the supervisor answers at once, and saves the whole flash as of one moment, promptly and before any later write to the disk.
  A TPM's answer does wait for the disk: the supervisor stands between QEMU and swtpm for that.
- **It migrates the firmware's code too.** So nodes may have different versions of OVMF, and the 4 MiB need slots of their own beside the devices'.

## Which firmware

Secure Boot for every UEFI disk would hang those with an unsigned loader, which is the same silent failure again. Reading the loader's signature takes a FAT parser inside the daemon, on files from anywhere.
Searching the system partition for the names of the two authorities is bounded and cannot crash. It errs if a signed loader lies beside the unsigned one that boots, and `--firmware` then overrides it. It did err, so [the FAT is now read](secure-boot-keys.md).

## Wrong guesses

- The test guest rebooted for ever, and I suspected the new processor. It had 284 MiB, too little for GRUB to start Linux under UEFI. So the default with UEFI is 1 GiB.
- Nehalem with the flags of x86-64-v3 has every bit that CPUID should show, and Linux still listed no AVX. It needs the leaf that describes XSAVE, so the level is 13. A test of CPUID's bits alone would have passed.

- The desktop image booted, moved and reported every service but one as active, and its screen was black. Debian's cloud kernel has no driver for it. Only a screenshot showed that.

## What was run

On a machine at a load of 60 to 110, the test guest opened its sealed key after each of two moves, a failover, a growth of its disk, the loss of its site, and an export and import. With `-sealed-moves 20`, on eight cores of its own, it passed too, with freezes of 109 to 174 ms.
The desktop image took 5 minutes to build, and about 6 to show Xfce under emulation. It then moved with a freeze of 155 ms.

## Not done

KVM is as it was: a node's setting, which no move compares. No Windows was booted.

## When the firmware's state is durable

The TPM answers only once two nodes have synced what it changed. A variable is synced before any later write to the disk, and [before any later output](firmware-follows-the-disk.md#when-a-change-may-be-heard-of).
