#!/bin/bash
# Usage: build-image.sh WORK [MIRROR]    (as root)
# Installs a Debian desktop as the bootable disk WORK/base.raw, unless that exists.
# WORK/outside gets what the desktop downloads in the course of a day.
# The mirror defaults to the machine's own apt source.
set -euo pipefail
work=$(realpath "${1:?usage: build-image.sh WORK [MIRROR]}")
root=$work/rootfs disk=$work/base.raw.new suite=bookworm

exec 9<"$work"
flock 9
[ -e "$work/base.raw" ] && exit

mirror=${2:-$(apt-get indextargets --format '$(REPO_URI)' "Release: $suite" | sed -n 1p)}
: "${mirror:?this machine has no apt source for Debian $suite: give a mirror}"
inside() { unshare --mount --pid --fork --kill-child --mount-proc="$root/proc" "$@"; }

rm -rf --one-file-system "$root" "$disk" "$work/outside"
unshare --mount debootstrap --variant=minbase "$suite" "$root" "$mirror"
printf '#!/bin/sh\nexit 101\n' >"$root/usr/sbin/policy-rc.d"
chmod +x "$root/usr/sbin/policy-rc.d"
inside chroot "$root" sh -ec '
  export DEBIAN_FRONTEND=noninteractive
  apt-get update
  apt-get install -y --no-install-recommends -o Dpkg::Options::=--force-unsafe-io \
    linux-image-amd64 systemd systemd-sysv udev dbus dbus-x11 procps iproute2 zstd \
    xvfb openbox tint2 xdotool xterm x11-apps fonts-dejavu-core fonts-liberation2 \
    libreoffice-writer libreoffice-calc libreoffice-gtk3 hunspell-en-us firefox-esr \
    python3.11-doc debian-handbook curl sudo gcc libc6-dev
  apt-get clean
  useradd -m -s /bin/bash user'

install -D -t "$root/opt/guest" "$(dirname "$0")"/guest/*
inside chroot "$root" /opt/guest/fetch-outside.sh
mv "$root/outside" "$work"
inside --net chroot "$root" /opt/guest/setup.sh

# A boot partition from 1 MiB, and the root from 64 MiB.
truncate -s 8G "$disk"
printf '%s\n' 1M,63M,e,'*' 64M | sfdisk -q "$disk"
dd if=/usr/lib/syslinux/mbr/mbr.bin of="$disk" conv=notrunc status=none
mformat -i "$disk@@1M" -T $((63 * 2048)) -H 2048 -h 64 -s 32
mcopy -i "$disk@@1M" "$root"/{vmlinuz,initrd.img,opt/guest/syslinux.cfg} ::
syslinux --install --offset $((1 << 20)) "$disk"
mkfs.ext4 -q -F -b 4096 -E lazy_itable_init=0,offset=$((64 << 20)) -d "$root" "$disk" $((8192 - 64))M
chmod 400 "$disk"
mv "$disk" "$work/base.raw"
rm -rf --one-file-system "$root"
