#!/usr/bin/env bash
# waits.sh BINARY prints the seconds that operators wait for other things than moves, with small and large inputs.
# IMAGE is the large raw disk. By default it is 1.4 GB of the files under /usr.
# shellcheck source=experiments/fast-link/cluster.sh
. "$(dirname "$0")/cluster.sh"

# timed STEP COMMAND...
timed() {
	local began=$EPOCHREALTIME
	"${@:2}" &>"$work/said" || fail "$1: $(tail -n 3 "$work/said")"
	awk -v step="$1" -v from="$began" -v to="$EPOCHREALTIME" 'BEGIN {printf "%s %.2f\n", step, to - from}'
}

# refilled NODE KIB restarts a daemon without its replicas, and waits until it holds nine tenths of so much again.
refilled() {
	"$dd" node --config "$work/$1/node.toml" &>>"$work/$1.log" &
	until (($(held "$1") > $2 * 9 / 10)); do sleep 0.02; done
}
held() { du -sk --exclude layers "$work/$1/data" 2>/dev/null | cut -f1; }

if [[ -z ${IMAGE:-} ]]; then
	IMAGE=$work/large.raw
	head -c 1400M <(tar -c /usr 2>/dev/null) >"$IMAGE" && truncate -s 8G "$IMAGE" && sync "$IMAGE"
fi
head -c 4M /dev/urandom >"$work/small.raw"
timed import_small "$dd" image import "$work/small.raw" --name small --site a
timed import_large "$dd" image import "$IMAGE" --format raw --name large --site a
settle
for size in small large; do
	timed "create_$size" "$dd" desktop create $size --image $size --site a --guest standin --memory 64MiB --workload off
	timed "export_$size" "$dd" desktop export $size "$work/$size.out"
done
cmp "$IMAGE" "$work/large.out" && rm "$work/large.out"

timed create_1GiB create written 1GiB 1024
filled written 1024 && settle
timed export_written "$dd" desktop export written "$work/written.qcow2"
timed stop "$dd" desktop stop written
timed start "$dd" desktop start written
timed list_3 "$dd" desktop list

peer=$([[ $(show written .host) == a/3 ]] && echo 2 || echo 3)
had=$(held "a$peer")
kill -KILL "${pid[a/$peer]}" && wait "${pid[a/$peer]}" 2>/dev/null || true
rm -r "$work/a$peer"/data/*/written*
timed refill refilled "a$peer" "$had"
timed delete "$dd" desktop delete written --keep 0

many() { seq 100 | xargs -P 10 -I N "$dd" desktop create dN --image base --site b --memory 1MiB --workload off; }
timed create_100 many
timed list_102 "$dd" desktop list
timed status "$dd" status
