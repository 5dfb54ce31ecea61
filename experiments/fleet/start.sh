#!/bin/bash
# Starts the nodes that are named on its input, from the folder that layout wrote. It needs root.
# Each has its own PID namespace, so killing the process in its folder's file "pid" is that node's death.
# Usage: start.sh DRIFTDESK DIR LAB_HOST:PORT < DIR/HOST.nodes
set -eu
while read -r node; do
	home=$2/${node/\//-}
	mkdir -p "$home/run"
	# shellcheck disable=SC2016
	DRIFTDESK_PROBE=$3 DRIFTDESK_NODE=$node DRIFTDESK_SHARE=1 unshare --pid --fork --kill-child --mount-proc \
		sh -c 'mount -t tmpfs -o mode=700 run "$2/run" && setsid "$1" node --config "$2/node.toml"; exit $?' - "$1" "$home" </dev/null >>"$home/log" 2>&1 &
	echo $! >"$home/pid"
done
