#!/usr/bin/env bash
# daemons-cpu.sh BINARY SCENARIO [FLAG...] plays a scenario on a tmpfs, and prints the core-seconds that its daemons
# spent in each phase, user and kernel. It needs root. Its own PID namespace keeps other daemons out of the count.
set -euo pipefail
[[ $$ == 1 ]] || exec unshare --pid --fork --kill-child --mount-proc bash "$0" "$@"

work=$(mktemp -d)
mount -t tmpfs tmpfs "$work"
trap 'umount --lazy "$work" && rmdir "$work"' EXIT
touch "$work/log"
"$1" lab run "${@:2}" --dir "$work" &>"$work/log" &
lab=$!

while kill -0 $lab 2>/dev/null; do
	phase=$(awk 'BEGIN {p = "boot:"} $2 == "phase" {p = $3} END {print p}' "$work/log")
	pgrep -f ' node --config' | sed 's|.*|/proc/&/stat|' | xargs -r cat 2>/dev/null | awk -v phase="$phase" '{print phase, $1, $14 + $15}' || true
	sleep 0.5
done >"$work/samples"

grep -E '^(On time|[0-9]+ violations|driftdesk:)' "$work/log"
awk -v ticks="$(getconf CLK_TCK)" '
	!($1 in spent) {order[++phases] = $1}
	{spent[$1] += $3 - last[$2]; all += $3 - last[$2]; last[$2] = $3}
	END {
		for (i = 1; i <= phases; i++) printf "%s %.0f, ", order[i], spent[order[i]] / ticks
		printf "all: %.0f core-seconds\n", all / ticks
	}' "$work/samples"
