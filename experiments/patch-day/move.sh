#!/bin/bash
# Usage: move.sh DRIFTDESK IMAGE BEFORE AFTER [PUBLISHED]    (as root, with qemu-utils; all are raw disks)
# Prints what a real move sends to a standby from when the desktop's disk was BEFORE, now that it is AFTER.
# PUBLISHED is imported on the image and pushed first. The cluster has two sites, in namespaces with only loopback. With DRY_RUN=1 it prints the forecast too.
set -euo pipefail
[ $$ = 1 ] || exec unshare --net --mount --pid --fork --kill-child --mount-proc bash "$0" "$@"
bin=$(realpath "$1") image=$(realpath "$2") before=$(realpath "$3") after=$(realpath "$4") published=${5:+$(realpath "$5")}
. "$(dirname "$0")/cluster.sh"

"$bin" desktop create alice --image base --site home --memory 16MiB --workload off
write "$image" "$before"
"$bin" move alice work
write "$before" "$after"
sleep "${SETTLE:-0}" # for the nodes to sketch the layers
[ -z "${DRY_RUN:-}" ] || "$bin" move alice home --dry-run >&3
"$bin" move alice home >&3
