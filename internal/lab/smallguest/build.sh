#!/bin/bash
# Usage: build.sh IMAGE [PROGRAM...]    (on Debian, with busybox-static, mtools and syslinux)
# Makes a raw disk that a BIOS boots into a shell on the first serial port. Each PROGRAM goes into /bin with its libraries.
# MODULES may name more of the kernel's, with | between them.
# The first 64 MiB are a FAT file system with the kernel and everything else, and the last 8 MiB belong to selfcheck.
set -euo pipefail
image=${1:?usage: build.sh IMAGE [PROGRAM...]}
here=$(dirname "$(realpath "$0")")
cache=${XDG_CACHE_HOME:-$HOME/.cache}/driftdesk
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
root=$work/root

# The kernel is unpacked and not installed, which would change how this machine boots.
package=$(apt-cache depends linux-image-cloud-amd64 | awk '$1 == "Depends:" { print $2 }')
kernel=$cache/$package version=${package#linux-image-}
mkdir -p "$cache"
(
  flock 9
  [ -d "$kernel" ] && exit
  cd "$work"
  apt-get download -qq "$package"
  dpkg-deb -x ./*.deb "$kernel.new"
  busybox depmod -b "$kernel.new" "$version"
  mv "$kernel.new" "$kernel"
) 9<"$cache"

install -D -t "$root" "$here/init"
install -D -t "$root/bin" /bin/busybox "$here"/{online,serve} "${@:2}"
CGO_ENABLED=0 go -C "$here" build -buildvcs=false -ldflags=-s -o "$root/bin" ./selfcheck
for program in "${@:2}"; do
  { ldd "$program" 2>/dev/null || true; } | awk '/\/.* \(0x/ { print $(NF - 1) }' | xargs -r cp -L --parents -t "$root"
done
(
  cd "$kernel/lib/modules/$version"
  mkdir -p "$root/lib/modules/$version"
  grep -E "/(${MODULES:+$MODULES|}virtio_pci|virtio_blk|virtio_net|virtio_input|virtio_console|button|evdev|isofs|bridge|veth|tun|sch_netem|sch_tbf|tcp_bbr)\.ko:" modules.dep | tr -d : |
    xargs -n1 | sort -u | xargs cp --parents -t "$root/lib/modules/$version"
)
busybox depmod -b "$root" "$version"
(cd "$root" && find . | busybox cpio -o -H newc -R 0:0 2>/dev/null) >"$work/initrd"

# With two processors the serial driver's test of its interrupt can misfire, and a flood of output then disables the console.
echo 'DEFAULT linux
LABEL linux
LINUX vmlinuz
INITRD initrd
APPEND console=ttyS0 quiet mitigations=off no_timer_check cryptomgr.notests 8250.skip_txen_test=1' >"$work/syslinux.cfg"
cp "$kernel/boot/vmlinuz-$version" "$work/vmlinuz"
truncate -s 72M "$work/disk"
mformat -i "$work/disk" -T $((64 << 11)) -h 16 -s 32 ::
mcopy -i "$work/disk" "$work"/{vmlinuz,initrd,syslinux.cfg} ::
syslinux --install "$work/disk"
mv "$work/disk" "$image"
