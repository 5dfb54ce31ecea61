#!/bin/bash
# Usage: build-uefi.sh IMAGE    (with what build.sh needs, and cryptsetup-bin, fdisk and tpm2-tools)
# Makes the small guest for UEFI alone, with Debian's signed loaders. Its second partition is for vault.
set -euo pipefail
image=${1:?usage: build-uefi.sh IMAGE}
here=$(dirname "$(realpath "$0")")
loaders=${XDG_CACHE_HOME:-$HOME/.cache}/driftdesk/loaders
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

libraries=/usr/lib/x86_64-linux-gnu # these two are opened by name
MODULES='dm-crypt|xts|ecb|efivarfs' "$here/build.sh" "$work/small" "$here/vault" /usr/bin/tpm2 /sbin/cryptsetup $libraries/{libtss2-tcti-device.so.0,libgcc_s.so.1}
if [ ! -d "$loaders" ]; then
  (cd "$work" && apt-get download -qq shim-signed grub-efi-amd64-signed)
  unpacked=$(mktemp -d "$loaders.XXXXXX")
  for package in "$work"/*.deb; do dpkg-deb -x "$package" "$unpacked"; done
  mv -T "$unpacked" "$loaders"
fi

mkdir -p "$work"/EFI/{BOOT,debian}
cp "$loaders/usr/lib/shim/shimx64.efi.signed" "$work/EFI/BOOT/BOOTX64.EFI"
cp "$loaders/usr/lib/grub/x86_64-efi-signed/grubx64.efi.signed" "$work/EFI/BOOT/grubx64.efi"
printf 'linux /vmlinuz %s\ninitrd /initrd\nboot\n' "$(mtype -i "$work/small" ::syslinux.cfg | sed -n 's/^APPEND //p')" | tee "$work"/EFI/{BOOT,debian}/grub.cfg >/dev/null
mcopy -s -i "$work/small" "$work/EFI" ::
truncate -s 74M "$work/disk"
printf 'label: gpt\n1M,64M,U\n,8M,L\n' | sfdisk -q "$work/disk"
dd if="$work/small" of="$work/disk" bs=1M seek=1 count=64 conv=notrunc,sparse status=none
mv "$work/disk" "$image"
