#!/bin/bash
# A working day that never repeats itself, for desktop.sh. All that it reads comes from the recorder's server, and is used once.

# take KIND prints the address of something of that kind that the day has not used. It fails once there is none.
take() {
  local path
  path=$(head -1 "/tmp/day/$1") && [ -n "$path" ] && sed -i 1d "/tmp/day/$1" && echo "$server/$path"
}
shuffle() { awk -v seed="$1" 'BEGIN { srand(seed) } { print rand(), $0 }' | sort | cut -d' ' -f2; }
deal() { grep "$2" /tmp/day/index | shuffle "$seed" >"/tmp/day/$1"; }
fresh_text() { curl -s "$(take pages)" | sed 's/<[^>]*>//g; s/&[a-z#0-9]*;//g' | tr -cs 'a-zA-Z0-9.,' ' '; }
browse_to() { focus 'Mozilla Firefox'; xdotool key ctrl+l; sleep 1; xdotool type --delay 20 "$1"; xdotool key Return; }

open_document() { # NAME PAGES opens a new one, with the text of so many web pages
  { echo '<?xml version="1.0" encoding="UTF-8"?>'
    echo '<office:document xmlns:office="urn:oasis:names:tc:opendocument:xmlns:office:1.0" xmlns:text="urn:oasis:names:tc:opendocument:xmlns:text:1.0"'
    echo 'office:version="1.3" office:mimetype="application/vnd.oasis.opendocument.text"><office:body><office:text>'
    for _ in $(seq "$2"); do fresh_text | head -c 12000 | fold -sw 600 | sed 's|.*|<text:p>&</text:p>|'; done
    echo '</office:text></office:body></office:document>'
  } >"$1.fodt"
  soffice "$1.fodt"
  await "$1"
}

write_document() { # opens a document that has been sent, adds to it, saves it and closes it
  local name=letter$((++letters))
  open_document "$name" 3
  focus "$name"
  press Next 3 2
  xdotool type --delay 200 "$(fresh_text | tail -c 250)"
  xdotool key ctrl+s; sleep 5
  xdotool key ctrl+w; sleep 2
}

edit_sheet() {
  focus 'LibreOffice Calc'
  for _ in $(seq 20); do xdotool type --delay 200 "$RANDOM"; xdotool key Return; sleep 0.5; done
  press Next 2 2
  xdotool key ctrl+s; sleep 5
}

read_pages() { for _ in 1 2 3 4; do browse_to "$(take pages)"; sleep 8; press Next 3 3; done; }

view_photo() {
  local photo
  photo=$(take photos) || return
  curl -s --output-dir Pictures --create-dirs -O "$photo"
  browse_to "file://$HOME/Pictures/${photo##*/}"
  sleep 15
}

watch_video() {
  local video
  video=$(take videos) || return
  browse_to "$video"
  sleep 45
}

build_program() {
  local source name
  source=$(take sources) || return
  name=$(basename "$source" .h)
  curl -s --output-dir build --create-dirs -O "$source"
  rm -f build/*.o
  gcc -x c -g -O1 -c "-D${name^^}_IMPLEMENTATION" "build/$name.h" -o "build/$name.o"
}

upgrade_package() { # replaces the last package, which frees its blocks
  local package
  package=$(take packages) || return
  sudo rm -rf /opt/upgraded
  curl -s -o package.deb "$package" && sudo dpkg-deb -x package.deb /opt/upgraded
  rm package.deb
  sync
  sudo fstrim /
}

connect() { # to $server, and deal what it has in the order that $seed decides
  local kind
  RANDOM=$seed
  sudo ip address add 10.0.2.15/24 dev eth0 # with no route beyond the recorder's machine
  sudo ip link set eth0 up
  mkdir -p /tmp/day
  curl -s --retry 10 --retry-all-errors -o /tmp/day/index "$server/index"
  deal pages '^pages/.*\.html$'
  for kind in photos videos sources packages; do deal "$kind" "^$kind/"; done
}

# day SEED SECONDS SERVER works for that long, in an order that the seed decides, and then leaves the desktop alone.
day() {
  local seed=$1 end=$((SECONDS + $2)) server=$3 letters=0 round=0 task tasks
  tasks=(write_document{,} edit_sheet read_pages{,} view_photo watch_video build_program upgrade_package)
  [ -d Files ] && tasks+=(read_manual revisit_tabs)
  connect
  while ((++round)); do
    for task in $(printf '%s\n' "${tasks[@]}" | shuffle $((seed * 1000 + round))); do
      ((SECONDS < end)) || { idle; say 'the day is over'; return; }
      "$task"
      say "$task ended with $?"
    done
  done
}
