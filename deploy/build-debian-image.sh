#!/bin/bash
# Usage: build-debian-image.sh [--desktop] IMAGE [PACKAGE...]    (as root on Debian 12)
# Makes a raw disk with Debian 12 and its updates, sshd, cloud-init and the given packages. It uses this machine's apt sources, and so does the guest.
# At its first boot a desktop made from it takes its name and its SSH key, for the user debian, and fills its disk.
# With --desktop it boots by UEFI with Secure Boot, into Xfce, and has a browser, RDP and nightly security updates.
set -euo pipefail
desktop=false
[ "${1:-}" != --desktop ] || { desktop=true && shift; }
if [[ $# = 0 || " $*" = *" -"* ]]; then
  echo "usage: ${0##*/} [--desktop] IMAGE [PACKAGE...]" >&2
  exit 2
fi
if ! hash mmdebstrap sfdisk mkfs.ext4 "$($desktop && echo mformat || echo grub-mkimage)"; then
  echo "first run: apt install mmdebstrap fdisk e2fsprogs grub-pc-bin mtools" >&2
  exit 1
fi
image=$1
suite=bookworm
sources=()
for release in $suite $suite-updates $suite-security; do
  mirror=$(apt-get indextargets --format '$(REPO_URI)' "Release: $release" 'Identifier: Packages' 'Origin: Debian' 'Component: main' | sed -n 1p)
  sources+=("deb ${mirror:?this machine has no apt source for Debian $release: add one, and run apt-get update} $release main")
done
work=$(mktemp -d "$image.XXXXXX")
trap 'rm -rf --one-file-system "$work"' EXIT
root=$work/root disk=$work/disk
$desktop || grub-mkimage -O i386-pc -o "$work/core.img" -p '(hd0,msdos1)/boot/grub' biosdisk part_msdos ext2 normal test linux boot

kernel=linux-image-cloud-amd64
! $desktop || kernel=linux-image-amd64 # the other has no driver for the screen
packages=("$kernel" systemd-sysv udev dbus ifupdown isc-dhcp-client iproute2 procps e2fsprogs fdisk
  qemu-guest-agent util-linux-extra cloud-init cloud-guest-utils libnss-myhostname openssh-server sudo ca-certificates curl "${@:2}")
! $desktop || packages+=(shim-signed grub-efi-amd64-signed xserver-xorg-core xserver-xorg-input-libinput lightdm lightdm-gtk-greeter
  xfce4 xfce4-terminal mousepad firefox-esr fonts-dejavu-core fonts-noto-cjk fonts-noto-color-emoji
  adwaita-icon-theme librsvg2-common dbus-x11 libpam-systemd x11-xserver-utils
  polkitd spice-vdagent xrdp xorgxrdp xauth fuse3 systemd-timesyncd unattended-upgrades)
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
# The kernel zeroes the pages that it frees, so that they cost a move nothing. A waking's leap of the clock would have systemd's watchdogs end services.
mkdir -p "$root/boot/grub"
cat >"$root/boot/grub/grub.cfg" <<'END'
if [ ! -s /vmlinuz -o ! -s /initrd.img ]; then set old=.old; fi
linux /vmlinuz$old root=/dev/vda1 rw quiet console=ttyS0 8250.skip_txen_test=1 init_on_free=1 systemd.service_watchdogs=0
initrd /initrd.img$old
boot
END

if $desktop; then
  # Otherwise the screen is black until Xfce starts, which under emulation takes minutes.
  sed -i 's/console=ttyS0/& console=tty0 systemd.show_status=1/' "$root/boot/grub/grub.cfg"

  # Driftdesk has checked the user already.
  install -D -m 644 /dev/stdin "$root/etc/lightdm/lightdm.conf.d/autologin.conf" <<<$'[Seat:*]\nautologin-user=debian'

  # Updates at Debian's own hour would leave no time to copy them before the morning's rush.
  install -D -m 644 /dev/stdin "$root/etc/systemd/system/apt-daily-upgrade.timer.d/night.conf" <<<$'[Timer]\nOnCalendar=\nOnCalendar=21:00\nRandomizedDelaySec=6h'

  # Each desktop makes its own key for RDP.
  rm -f "$root"/etc/ssl/{private/ssl-cert-snakeoil.key,certs/ssl-cert-snakeoil.pem} "$root/etc/xrdp/rsakeys.ini"
  chroot "$root" usermod -aG ssl-cert xrdp
  install -D /dev/stdin "$root/var/lib/cloud/scripts/per-instance/rdp-keys" <<'END'
#!/bin/sh -e
DEBIAN_FRONTEND=noninteractive make-ssl-cert generate-default-snakeoil --force-overwrite
(umask 077 && xrdp-keygen xrdp auto && chown xrdp /etc/xrdp/rsakeys.ini)
systemctl --no-block restart xrdp
END

  mkdir -p "$work"/EFI/{BOOT,debian}
  cp "$root/usr/lib/shim/shimx64.efi.signed" "$work/EFI/BOOT/BOOTX64.EFI"
  cp "$root/usr/lib/grub/x86_64-efi-signed/grubx64.efi.signed" "$work/EFI/BOOT/grubx64.efi"
  tee "$work"/EFI/{BOOT,debian}/grub.cfg >/dev/null <<<$'search --file --set=root /boot/grub/grub.cfg\nconfigfile /boot/grub/grub.cfg'
  truncate -s 8G "$disk"
  sfdisk -q "$disk" <<<$'label: gpt\n65M,8126M,L\n1M,64M,U' # the root is the first partition and lies last, so that it can grow
  mformat -i "$disk@@1M" -T $((64 << 11)) -h 16 -s 32 ::
  mcopy -s -i "$disk@@1M" "$work/EFI" ::
  mkfs.ext4 -q -F -b 4096 -E lazy_itable_init=0,offset=$((65 << 20)) -d "$root" "$disk" 8126M
  mv "$disk" "$image"
  exit
fi

# GRUB lies between the partition table and the root, which starts at 1 MiB.
truncate -s 2G "$disk"
echo '1M,,L,*' | sfdisk -q "$disk"
dd if=/usr/lib/grub/i386-pc/boot.img of="$disk" bs=440 count=1 conv=notrunc status=none
dd if="$work/core.img" of="$disk" seek=1 conv=notrunc status=none
mkfs.ext4 -q -F -b 4096 -E lazy_itable_init=0,offset=$((1 << 20)) -d "$root" "$disk" 2047M
mv "$disk" "$image"
