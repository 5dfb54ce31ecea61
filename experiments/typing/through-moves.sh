#!/usr/bin/env bash
# Usage: through-moves.sh DESKTOP SITE SITE... >sent    (with xdotool, and driftdesk as an operator)
# Types into the window that has the focus while the desktop makes 20 moves among the sites, and prints what it typed.
# Open the desktop in a browser or a viewer, run "cat >typed" in it, and afterwards compare the two files.
# Every third line is typed faster than a person can. journal/trying-the-browser.md has the results.
set -euo pipefail
[ $# -ge 3 ] || { echo "usage: ${0##*/} DESKTOP SITE SITE... >sent" >&2 && exit 2; }
desktop=$1 sites=("${@:2}")

tour() {
  local arrived=0 try said
  for try in {0..40}; do
    said=$(driftdesk move "$desktop" "${sites[try % ${#sites[@]}]}" 2>&1) || true
    if [[ $said = *match ]]; then grep ^freeze <<<"$said" && arrived=$((arrived + 1)); else tail -1 <<<"$said"; fi
    [ $arrived -lt 20 ] || return 0
    sleep 1
  done
  echo "only $arrived moves arrived" && return 1
}

tour >&2 &
mover=$!
for ((line = 1; ; line++)); do
  kill -0 $mover 2>/dev/null || break
  text="Line $line: the Quick fox, $RANDOM!"
  xdotool type --delay $((line % 3 ? 200 : 60)) --args 1 "$text" key Return
  echo "$text"
  sleep 1
done
wait $mover
