#!/usr/bin/env bash
# moves.sh BINARY: how fast Driftdesk moves desktops when the link is not the limit.
#
# It times
#   first_visit  a stand-in of 2 GiB, with an overlay of 1 GiB, to a site that has never seen it
#   return       the same desktop back, a few seconds later
#   drain_one    the drain of that desktop's node
#   drain_eight  the drain of a node with eight desktops of 512 MiB
# It fails unless each move arrives with equal checksums, confirmed by a full hash, and with no reboot.
#
# State is the memory's size, a quarter of which is zeros, plus the overlay if that moves. A GB is 10^9 bytes.
# Core-seconds and written bytes are the daemons', from the request until they are quiet again, so they
# include the audit, the heirs' copies and the preload that follow a move.
# shellcheck source=experiments/fast-link/cluster.sh
. "$(dirname "$0")/cluster.sh"

# measure STEP "DESKTOP..." COMMAND... runs a command that moves the desktops, which share a node, and adds a row of figures.
measure() {
	local step=$1 desktops=($2) name node profilers=() receivers=
	shift 2
	settle
	say "$step"
	local sender; sender=$(show "${desktops[0]}" .host)
	for node in ${PROFILES:+"${nodes[@]}"}; do
		curl -s --unix-socket "$work/run/${node/\//}/debug" 'http://node/debug/pprof/profile?seconds=20' >"$PROFILES/$step-${node/\//}.pprof" &
		profilers+=($!)
	done
	usage >"$work/before"
	"$dd" "$@" &>"$work/said" || fail "$step: $(tail -n 3 "$work/said")"
	settle
	usage >"$work/after"
	: >"$work/moves"
	for name in "${desktops[@]}"; do
		"$dd" move watch "$name" --json 2>/dev/null | tee -a "$work/moves" | jq -e '.state == "MOVE_STATE_ARRIVED"
			and .source.memory != "" and .source == .destination and .fully_hashed and .reboot == null' >/dev/null ||
			fail "$step: $name did not arrive intact: $(jq -cs last "$work/moves")"
		node=$(show "$name" 'select(.state == "DESKTOP_STATE_RUNNING") | .host')
		[[ $node && $node != "$sender" ]] || fail "$step: $name does not run at another node"
		receivers+=" $node "
	done
	local moved; moved=$(jq -rs 'def time: (.[:19] + "Z" | fromdate) + ("0" + .[19:-1] | tonumber);
		[(map(.ended | time) | max) - (map(.requested | time) | min), (map(.whole_bytes | tonumber) | add),
		 (map(.bytes_sent | tonumber) | add), (map(.freeze[:-1] | tonumber) | max)] | @tsv' "$work/moves")
	paste "$work/before" "$work/after" | awk -v step="$step" -v sender="$sender" -v receivers="$receivers" -v moved="$moved" '
		{ cpu[$1 == sender ? "sender" : index(receivers, " " $1 " ") ? "receiver" : "peers"] += ($5 - $2) / 100; written += $6 - $3 }
		END {
			split(moved, m, "\t"); seconds = m[1]; gb = m[2] / 1e9
			printf "%-12s %7.2f %10.0f %11.0f %9.0f %11.2f %13.2f %10.2f %10.0f\n", step, seconds, gb * 1000 / seconds, m[3] * 8 / 1e6 / seconds,
				m[4] * 1000, cpu["sender"] / gb, cpu["receiver"] / gb, cpu["peers"] / gb, written / 1e6
		}' >>"$work/figures"
	((${#profilers[@]} == 0)) || wait "${profilers[@]}"
}

create large 2GiB 1024 && filled large 1024
measure first_visit large move large b
measure return large move large a
host=$(show large .host)
measure drain_one large node drain "$host"
"$dd" node undrain "$host" >/dev/null
"$dd" desktop delete large --keep 0 &>/dev/null

small=(small{1..8})
crowd "${small[@]}"
measure drain_eight "${small[*]}" node drain a/1

echo "Every move arrived intact. uplink_mbit ${UPLINK_MBIT:-10000}, $(nproc) cores, load $(cut -d' ' -f1 /proc/loadavg), data on $(stat -f -c %T "$work")."
echo "step         seconds state_MB/s wire_Mbit/s freeze_ms sender_s/GB receiver_s/GB peers_s/GB written_MB"
cat "$work/figures"
