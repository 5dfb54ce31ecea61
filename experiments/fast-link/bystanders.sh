#!/usr/bin/env bash
# bystanders.sh BINARY prints the longest that two other desktops wait for a write, while eight of 512 MiB are drained onto their nodes.
# It needs fio.
# shellcheck source=experiments/fast-link/cluster.sh
. "$(dirname "$0")/cluster.sh"

crowd small{1..8}
for name in one two; do
	"$dd" desktop create $name --image base --site a --memory 16MiB --workload off >/dev/null
	"$dd" disk serve $name --listen "$work/$name.sock" &>/dev/null &
done
settle
writers=()
for name in one two; do
	fio --name $name --ioengine nbd --uri "nbd+unix:///?socket=$work/$name.sock" --rw randwrite --bs 4k --rate_iops 200 \
		--time_based --runtime 12 --output-format json --output "$work/$name.json" >/dev/null &
	writers+=($!)
done
sleep 1
began=$EPOCHREALTIME
"$dd" node drain a/1 &>/dev/null
awk -v from="$began" -v to="$EPOCHREALTIME" 'BEGIN {printf "The drain took %.1f s.\n", to - from}'
wait "${writers[@]}"
for name in one two; do
	jq -r --arg node "$(show $name .host)" '.jobs[0].write | "On \($node), the longest of \(.total_ios) writes took \(.lat_ns.max / 1e6 | ceil) ms."' "$work/$name.json"
done
