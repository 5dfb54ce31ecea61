#!/usr/bin/env bash
# resting.sh BINARY prints the daemons' anonymous MiB for each resting desktop of 512 MiB with an overlay of 256 MiB,
# a minute after it has moved, and over what they took with none. DESKTOPS is how many there are (8).
# shellcheck source=experiments/fast-link/cluster.sh
. "$(dirname "$0")/cluster.sh"

# kib SITE
kib() { for i in 1 2 3; do cat "/proc/${pid[$1/$i]}/status"; done | awk '/^RssAnon/ {sum += $2} END {print sum}'; }

count=${DESKTOPS:-8}
for site in a b; do "$dd" site uplink $site --copy-ahead=true >/dev/null; done
sleep 30
empty_a=$(kib a) empty_b=$(kib b)
for i in $(seq "$count"); do create "d$i" 512MiB 256 $'dirty_mib_s = 0.2\nhot_mib = 0.25\ndisk_write_kib_s = 8'; done
for i in $(seq "$count"); do filled "d$i" 256 && "$dd" move "d$i" b &>/dev/null; done
sleep 60
echo "MiB at the standby's site: $((($(kib a) - empty_a) / count / 1024)), over $((empty_a / 1024))." \
	"At its own: $((($(kib b) - empty_b) / count / 1024)), over $((empty_b / 1024))."
