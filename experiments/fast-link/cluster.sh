# shellcheck shell=bash
# The scripts of this folder begin by reading this. It starts two sites of three nodes on an unshaped loopback, with copying ahead off.
#
# They need root, jq, 15 GB of disk under $TMPDIR and 16 GB of RAM, and take a minute or two.
# All six daemons share the cores and the disk, so compare only runs taken back to back.
# Everything runs in namespaces of its own, with no route out, and ends with the script.
#
#   UPLINK_MBIT  the sites' uplink_mbit (10000)
#   PROFILES     a folder that gets the logs, and from moves.sh a CPU profile of each daemon in each step (none)
set -euo pipefail

[[ $# == 1 && -x $1 ]] || { echo "usage: $0 BINARY" >&2; exit 2; }
if [[ $$ != 1 ]]; then
	work=$(mktemp -d -p "${TMPDIR:-/var/tmp}" fast-link.XXXXXX)
	trap 'rm -rf "$work"' EXIT
	work=$work timeout --foreground -s KILL 290 unshare --net --pid --mount-proc --kill-child bash "$0" "$(realpath "$1")" && exit
	echo "FAILED after ${SECONDS}s, of 290 allowed, at a load of $(cut -d' ' -f1 /proc/loadavg)" >&2
	exit 1
fi

dd=$1
nodes=(a/1 a/2 a/3 b/1 b/2 b/3)
declare -A pid
export DRIFTDESK_CLIENT=$work/client.toml XDG_CACHE_HOME=$work/cache

say() { echo "[${SECONDS}s] $*" >&2; }
fail() { say "FAILED: $*"; exit 1; }
show() { "$dd" desktop show "$1" --json | jq -r "$2"; }

start_cluster() {
	ip link set lo up
	mkdir "$work/run" && mount -t tmpfs tmpfs "$work/run"
	local node port=27000
	for node in "${nodes[@]}"; do
		local home=$work/${node/\//}
		local flags=(--address "127.0.0.1:$port" --api "127.0.0.1:$((port + 1))" --config "$home/node.toml"
			--data-dir "$home/data" --run-dir "$work/run/${node/\//}" --uplink-mbit "${UPLINK_MBIT:-10000}")
		if [[ $node == a/1 ]]; then
			"$dd" init "$node" "${flags[@]}"
		else
			"$dd" join "$("$dd" invite "$node" 2>/dev/null)" "${flags[@]}"
		fi >/dev/null
		"$dd" node --config "$home/node.toml" &>"${PROFILES:-$work}/${node/\//}.log" &
		pid[$node]=$! port=$((port + 2))
	done
	head -c 16M /dev/urandom >"$work/base.raw" && truncate -s 4G "$work/base.raw"
	until "$dd" image import "$work/base.raw" --name base --site a &>/dev/null; do sleep 1; done
	until "$dd" image push base &>/dev/null; do sleep 1; done
	for site in a b; do "$dd" site uplink $site --copy-ahead=false >/dev/null; done
}

# create NAME MEMORY OVERLAY_MIB [MORE_OF_THE_PROFILE]
create() {
	cat >"$work/workload.toml" <<-END
		overlay_mib = $3
		memory_mix = { zero = 25, text = 65, random = 10 }
		overlay_mix = { text = 50, random = 50 }
		${4:-}
	END
	"$dd" desktop create "$1" --image base --site a --memory "$2" --workload "$work/workload.toml" >/dev/null
}

# filled NAME OVERLAY_MIB waits until the desktop has written its overlay, which is stored at 0.65 of its size.
filled() { until (($(show "$1" .overlay_bytes) > $2 * 1048576 * 64 / 100)); do sleep 0.5; done; }

# crowd NAME... boots desktops of 512 MiB on a/1, by draining the other two nodes meanwhile.
crowd() {
	local node name
	for node in a/2 a/3; do "$dd" node drain $node &>/dev/null; done
	for name in "$@"; do create "$name" 512MiB 16; done
	for name in "$@"; do filled "$name" 16; done
	for node in a/2 a/3; do "$dd" node undrain $node >/dev/null; done
}

# usage prints each daemon's name, its CPU time in hundredths of a second, and the bytes that it has written to disk.
usage() {
	for node in "${nodes[@]}"; do
		echo "$node $(awk '{print $14 + $15}' "/proc/${pid[$node]}/stat") $(awk '/^write_bytes/ {print $2}' "/proc/${pid[$node]}/io")"
	done
}

# settle waits, for at most 20 s, for two seconds in a row in which the daemons together use under 0.6 cores.
settle() {
	local was=-1000 now calm=0
	for _ in {1..20}; do
		now=$(usage | awk '{sum += $2} END {print sum}')
		calm=$((now - was < 60 ? calm + 1 : 0)) was=$now
		((calm < 2)) || return 0
		sleep 1
	done
}

[[ -z ${PROFILES:-} ]] || mkdir -p "$PROFILES"
start_cluster
