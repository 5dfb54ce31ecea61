#!/bin/bash
# The scripted desktop. Opens the applications, uses each once, prints READY, then reads
# one command a line from stdin: idle, office, heavy or day (start that activity), shot (picture of the active window),
# fill or reboot (see full.sh), pulse (from now on, print the byte 1 every 10 ms) or check (end the activity, and try each application).
export HOME=/home/user DISPLAY=:0 LANG=C.UTF-8 SAL_USE_VCLPLUGIN=gtk3 NO_AT_BRIDGE=1
cd "$HOME"
exec 3<&0 4>&1 </dev/null >desktop.log 2>&1
say() { echo "$* (at $SECONDS s)" >&4; }
window() { xdotool search --onlyvisible --name "$1" | tail -1; }
await() { until [ -n "$(window "$1")" ]; do sleep 5; done; say "opened $1"; }
focus() { timeout 20 xdotool windowactivate --sync "$(window "$1")"; sleep 1; }
press() { for _ in $(seq "$2"); do xdotool key "$1"; sleep "$3"; done; }
visit() { xdotool key "$1"; sleep 2; xdotool type --delay 20 "file://$2"; sleep 1; xdotool key Return; }
prose() { tr -cs 'a-zA-Z.,' ' ' </usr/share/common-licenses/GPL-3 | cut -c "$((RANDOM + 1))-" | head -c "$1"; }

office_round() { # about a minute: type, scroll, save, edit a sheet, use the terminal
  focus 'LibreOffice Writer'
  xdotool type --delay 200 "$(prose 200)"; xdotool key Return; sleep 2
  press Next 4 1; press Prior 2 1
  xdotool key ctrl+s; sleep 3
  focus 'LibreOffice Calc'
  for _ in 1 2 3 4 5; do xdotool type --delay 200 "$RANDOM"; xdotool key Return; sleep 0.5; done
  press Next 3 1
  xdotool key ctrl+s; sleep 3
  focus Terminal
  xdotool type --delay 200 'ls -l /usr/bin | tail -50'; xdotool key Return; sleep 3
  say 'office round done'
}
idle() { focus 'LibreOffice Writer'; }
office() { while :; do office_round; done; }
heavy() { focus 'Mozilla Firefox'; visit ctrl+t "$HOME/heavy.html"; }

. /opt/guest/day.sh
. /opt/guest/full.sh

pulse() { exec chrt --fifo 1 perl -e '$| = 1; while (1) { print "\1"; select undef, undef, undef, 0.01 }' >&4; }
halt() { [ -n "${job:-}" ] && kill -- "-$job" && xdotool keyup --delay 0 {10..135}; job=; } # it may have had a key down
processes() { pidof Xvfb openbox xterm soffice.bin; pgrep --oldest firefox-esr; }
title() { xdotool getactivewindow getwindowname; }
changes() { # STATE KEY...: typing the keys changes what the command STATE prints
  local before
  before=$($1)
  xdotool key --delay 200 "${@:2}"
  for _ in $(seq 60); do [ "$($1)" != "$before" ] && return; sleep 1; done
  return 1
}
check() { # prints the first fault
  [ "$(processes)" = "$started" ] || { echo restarted; return; }
  focus 'Mozilla Firefox'; changes title ctrl+Tab || { echo Firefox; return; }
  focus Terminal; changes 'ls ok' ctrl+u t o u c h space o k Return && rm ok || { echo xterm; return; }
  focus 'LibreOffice Calc'; changes 'cksum sheet.ods' Escape 7 Return ctrl+s || { echo Calc; return; }
  focus 'LibreOffice Writer'; changes 'cksum report.odt' Return o k ctrl+s || { echo Writer; return; }
  echo none
}

Xvfb :0 -screen 0 1920x1080x24 -nolisten tcp &
until xdotool getmouselocation; do sleep 1; done
eval "$(dbus-launch --sh-syntax)"
openbox &
sleep 2
tint2 &
xterm -T Terminal -geometry 120x40 -e bash --norc &
book=/usr/share/doc/debian-handbook/html/en-US docs=/usr/share/doc/python3.11/html
soffice --norestore --nologo report.odt sheet.ods &
for app in Writer Calc; do
  await "LibreOffice $app"
  xdotool windowsize "$(window "LibreOffice $app")" 1918 1020
done
firefox-esr "file://$book/sect.installation-steps.html" "file://$docs/library/functions.html" \
  "file://$book/sect.graphical-desktops.html" "file://$docs/tutorial/classes.html" &
await 'Mozilla Firefox'
sleep 10
focus 'Mozilla Firefox'
for _ in 1 2 3 4; do press Next 3 1; xdotool key ctrl+Tab; sleep 2; done
office_round
started=$(processes)
say READY

set -m # each activity gets a process group of its own
while read -r word arguments <&3; do
  case $word in
    idle | office | heavy | day) halt; $word $arguments & job=$!; say "STARTED $word" ;;
    fill) halt; fill $arguments; say FILLED ;;
    reboot) halt; restart ;;
    pulse) pulse & say "STARTED $word" ;;
    check) halt; say "FAULT $(check)" ;;
    shot) say "SHOT $(xwd -id "$(xdotool getactivewindow)" | zstd | base64 -w0)" ;;
  esac
done
