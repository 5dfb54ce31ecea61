#!/bin/bash
# Usage: build-debian-image.sh IMAGE [PACKAGE...]    (as root on Debian, with mmdebstrap, fdisk, mtools and syslinux)
# Makes a raw disk with Debian 12, sshd, cloud-init and the given packages, from this machine's own apt source.
# At its first boot a desktop made from it takes its name and its SSH key, for the user debian, and fills its disk.
set -euo pipefail
image=${1:?usage: build-debian-image.sh IMAGE [PACKAGE...]}
suite=bookworm
mirror=$(apt-get indextargets --format '$(REPO_URI)' "Release: $suite" | sed -n 1p)
: "${mirror:?this machine has no apt source for Debian $suite}"
work=$(mktemp -d "$image.XXXXXX")
trap 'rm -rf --one-file-system "$work"' EXIT
root=$work/root disk=$work/disk

packages=(linux-image-cloud-amd64 systemd-sysv udev dbus ifupdown isc-dhcp-client iproute2 procps e2fsprogs fdisk
  cloud-init cloud-guest-utils libnss-myhostname openssh-server sudo ca-certificates curl "${@:2}")
mmdebstrap --variant=apt --include="${packages[*]}" "$suite" "$root" "$mirror"

# Each desktop makes these for itself.
rm -f "$root"/etc/ssh/ssh_host_* "$root/etc/hostname" "$root/var/lib/dbus/machine-id"
: >"$root/etc/machine-id"
: >"$root/etc/resolv.conf"
echo LANG=C.UTF-8 >"$root/etc/default/locale"
echo '/dev/vda2 / ext4 discard 0 1' >"$root/etc/fstab"
echo 'deb https://deb.debian.org/debian bookworm main' >"$root/etc/apt/sources.list"

# A boot partition from 1 MiB, and the root from 128 MiB. The kernel zeroes the pages that it frees, so that they cost a move nothing.
echo 'default vmlinuz initrd=initrd.img root=/dev/vda2 rw quiet console=ttyS0 8250.skip_txen_test=1 init_on_free=1' >"$work/syslinux.cfg"
truncate -s 2G "$disk"
printf '%s\n' 1M,127M,e,'*' 128M | sfdisk -q "$disk"
dd if=/usr/lib/syslinux/mbr/mbr.bin of="$disk" conv=notrunc status=none
mformat -i "$disk@@1M" -T $((127 * 2048)) -H 2048 -h 64 -s 32
mcopy -i "$disk@@1M" "$root"/{vmlinuz,initrd.img} "$work/syslinux.cfg" ::
syslinux --install --offset $((1 << 20)) "$disk"
mkfs.ext4 -q -F -b 4096 -E lazy_itable_init=0,offset=$((128 << 20)) -d "$root" "$disk" $((2048 - 128))M
mv "$disk" "$image"
