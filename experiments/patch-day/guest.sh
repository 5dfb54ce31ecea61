#!/bin/bash
# Usage: guest.sh DRIFTDESK MEMORY IMAGE UPDATED PUBLISHED    (as root, with QEMU and socat)
# Moves the recorder's desktop three times: for the first time, after a reboot, and after an update and a reboot.
# IMAGE is the recorder's. The other two are copies of it that were each updated by themselves.
set -euo pipefail
[ $$ = 1 ] || exec unshare --net --mount --pid --fork --kill-child --mount-proc bash "$0" "$@"
bin=$(realpath "$1") image=$(realpath "$3") updated=$(realpath "$4") published=$(realpath "$5") qemu=/mnt/bin/qemu
. "$(dirname "$0")/cluster.sh"

# The desktop says on a second serial port when it has opened and used its applications.
printf '#!/bin/sh\nexec qemu-system-x86_64 "$@" -serial unix:/mnt/said.sock\n' | install -D /dev/stdin $qemu
socat -u UNIX-LISTEN:said.sock,fork OPEN:said,creat,append &
sleep 2 # for the nodes to find QEMU
settle() { until [ "$(grep -sc READY said)" = "$1" ]; do sleep 1; done; }
move() { echo "$1:" && "$bin" move alice "$2"; } >&3
reboot() { # reboot DISK, which has no lock files to keep the documents from opening
  "$bin" desktop stop alice --force
  "$bin" desktop export alice used.raw
  write "$PWD/used.raw" "$1"
  rm used.raw
  "$bin" desktop start alice
}

"$bin" desktop create alice --image base --site home --guest qemu --memory "$2" --cpus 3
settle 1
move 'A first visit' work
reboot "$image"
settle 2
move 'After a reboot' home
reboot "$updated"
settle 3
move 'After an update and a reboot' work
