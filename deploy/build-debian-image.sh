#!/bin/bash
# Usage: build-debian-image.sh IMAGE [PACKAGE...]    (as root on Debian 12, with mmdebstrap, fdisk and grub-pc-bin)
# Makes a raw disk with Debian 12 and its updates, sshd, cloud-init and the given packages. It uses this machine's apt sources, and so does the guest.
# At its first boot a desktop made from it takes its name and its SSH key, for the user debian, and fills its disk.
set -euo pipefail
image=${1:?usage: build-debian-image.sh IMAGE [PACKAGE...]}
suite=bookworm
sources=()
for release in $suite $suite-updates $suite-security; do
  mirror=$(apt-get indextargets --format '$(REPO_URI)' "Release: $release" 'Identifier: Packages' 'Origin: Debian' 'Component: main' | sed -n 1p)
  sources+=("deb ${mirror:?this machine has no apt source for Debian $release: add one, and run apt-get update} $release main")
done
work=$(mktemp -d "$image.XXXXXX")
trap 'rm -rf --one-file-system "$work"' EXIT
root=$work/root disk=$work/disk
grub-mkimage -O i386-pc -o "$work/core.img" -p '(hd0,msdos1)/boot/grub' biosdisk part_msdos ext2 normal test linux boot

packages=(linux-image-cloud-amd64 systemd-sysv udev dbus ifupdown isc-dhcp-client iproute2 procps e2fsprogs fdisk
  cloud-init cloud-guest-utils libnss-myhostname openssh-server sudo ca-certificates curl "${@:2}")
mmdebstrap --variant=apt --include="${packages[*]}" "$suite" "$root" "${sources[@]}"

# Each desktop makes these for itself.
rm -f "$root"/etc/ssh/ssh_host_* "$root/etc/hostname" "$root/var/lib/dbus/machine-id"
: >"$root/etc/machine-id"
: >"$root/etc/resolv.conf"
echo LANG=C.UTF-8 >"$root/etc/default/locale"
echo '/dev/vda1 / ext4 discard 0 1' >"$root/etc/fstab"

# A guest that sleeps answers no connection.
for target in sleep suspend hibernate hybrid-sleep suspend-then-hibernate; do
  ln -s /dev/null "$root/etc/systemd/system/$target.target"
done

# GRUB follows the links that each kernel's package sets, so an update boots with nothing more to do. After one that was cut short, the kernel before it does.
# The kernel zeroes the pages that it frees, so that they cost a move nothing.
mkdir -p "$root/boot/grub"
cat >"$root/boot/grub/grub.cfg" <<'END'
if [ ! -s /vmlinuz -o ! -s /initrd.img ]; then set old=.old; fi
linux /vmlinuz$old root=/dev/vda1 rw quiet console=ttyS0 8250.skip_txen_test=1 init_on_free=1
initrd /initrd.img$old
boot
END

# GRUB lies between the partition table and the root, which starts at 1 MiB.
truncate -s 2G "$disk"
echo '1M,,L,*' | sfdisk -q "$disk"
dd if=/usr/lib/grub/i386-pc/boot.img of="$disk" bs=440 count=1 conv=notrunc status=none
dd if="$work/core.img" of="$disk" seek=1 conv=notrunc status=none
mkfs.ext4 -q -F -b 4096 -E lazy_itable_init=0,offset=$((1 << 20)) -d "$root" "$disk" 2047M
mv "$disk" "$image"
