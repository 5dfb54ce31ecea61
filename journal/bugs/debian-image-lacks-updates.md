# The Debian image lacked security updates, and never booted a newer kernel

**Found by** a tester, who compared a built image with Debian's security archive.

**How it showed.** One build had 69 packages with security updates that it left out. The guest's `apt` did not know that archive either. A kernel that a user did install was never booted.

**Cause.** The script gave `mmdebstrap` one mirror, which turns its default of three suites off. It copied the kernel once into a FAT partition for syslinux, which nothing in the guest knew of.

**Fix.** The script takes all three suites from the machine's apt sources, and fails if one is missing. GRUB reads the root file system and follows `/vmlinuz`, which each kernel's package sets.

| Option | Why not |
|---|---|
| Keep syslinux, and copy each kernel with a hook | One more thing that can fail in the guest, and FAT is not safe against a crash in the middle. |
| GRUB's `fallback`, or loading the older kernel after an error | An update that was cut short had set the links and made no initrd. The first then booted without one and panicked, and the second hung. So the files are tested first. |
| `grub-install`, or `extlinux --install` | They need a loop device, which many containers lack. `grub-mkimage` and `dd` need none. |

**Cost.** The root is now `/dev/vda1`, and there is no boot partition. The build needs `grub-pc-bin` in place of syslinux.

**Test.** None in CI, which cannot build Debian. One build was checked: `apt-get -s dist-upgrade` against its package list had nothing to upgrade. As a desktop it took its name and key, and filled a larger disk. In QEMU it booted 6.1, then 6.12 once that was installed with `dpkg`, and 6.1 again once that kernel's initrd was removed.
