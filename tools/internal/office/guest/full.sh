#!/bin/bash
# A user with gigabytes of files and much open, for desktop.sh.

# own PATTERN COUNT prints so many of the user's larger files, other ones at each call.
own() { find "$HOME/Files" -type f -name "$1" -size +500k -size -8M | grep -v ' ' | shuffle $RANDOM | head -"$2"; }
read_manual() { browse_to "file://$(own '*.pdf' 1)"; sleep 10; press Next 5 3; }
revisit_tabs() { focus 'Mozilla Firefox'; press ctrl+Prior 3 3; press ctrl+Next 3 1; }

open_sheet() { # NAME ROWS
  { echo '<?xml version="1.0" encoding="UTF-8"?>'
    echo '<office:document xmlns:office="urn:oasis:names:tc:opendocument:xmlns:office:1.0" xmlns:table="urn:oasis:names:tc:opendocument:xmlns:table:1.0"'
    echo 'office:version="1.3" office:mimetype="application/vnd.oasis.opendocument.spreadsheet"><office:body><office:spreadsheet><table:table>'
    find Files -type f -printf '%f %s %i %d %Ts\n' | tr -d '&<>"' | head -"$2" | awk '{ printf "<table:table-row>"
      printf "<table:table-cell office:value-type=\"string\" office:string-value=\"%s\"/>", $1
      for (c = NF - 3; c <= NF; c++) printf "<table:table-cell office:value-type=\"float\" office:value=\"%s\"/>", $c
      print "</table:table-row>" }'
    echo '</table:table></office:spreadsheet></office:body></office:document>'
  } >"$1.fods"
  soffice "$1.fods"
}

# fill SEED SERVER fetches the user's files unless they are there, opens 40 more tabs, six documents and a sheet,
# and reads every file, as a backup or an indexer would.
fill() {
  local seed=$1 server=$2 reading address n
  connect
  { [ -d Files ] || curl -s "$server/files.tar" | tar -x --one-top-level=Files
    touch /tmp/day/fetched
    tar -c Files /usr | cat >/dev/null
    sync
  } &
  reading=$!
  for n in $(seq 6); do open_document "book$n" 12; done
  focus 'Mozilla Firefox'
  for _ in $(seq 24); do xdotool key ctrl+t; browse_to "$(take pages)"; sleep 1; done
  say 'opened the pages'
  until [ -e /tmp/day/fetched ]; do sleep 1; done
  say 'fetched the files'
  open_sheet inventory 30000
  sleep 15
  focus 'Mozilla Firefox'
  for address in $(own '*.pdf' 10) $(own '*.jpg' 6); do xdotool key ctrl+t; browse_to "file://$address"; sleep 5; done
  wait $reading
  say "$(free -m | xargs) $(du -sm Files)"
}

restart() {
  rm -f .~lock.* .config/libreoffice/4/.lock # or the documents would not open
  sync
  sudo systemctl reboot --force
}
