#!/bin/bash
# Usage: files.sh WORK SEED FORMAT OUT    (as root, from the top of the repository; WORK is the recorder's, after a "full" recording)
# Makes disks for move.sh in OUT: image.raw, which is empty, before.raw with a user's files, and after.raw and trimmed.raw from a day later.
# The user has 52 documents with pictures, in FORMAT (odt or docx) and as PDF, photos, a clone of this repository and apt's caches.
# In the day 20 documents are edited and exported five times, 30 commits are pulled and repacked, the caches are rebuilt, and 6.9 MB of photos arrive.
set -eu
[ $$ = 1 ] || exec unshare --net --mount --pid --fork --kill-child --mount-proc bash "$0" "$@"
work=$(realpath "$1") seed=$2 format=$3 repository=$PWD
mkdir -p "$4"/{root,disk}
cd "$4"
mount -o ro,loop,offset=$((64 << 20)) "$work/base.raw" root
mount -t proc proc root/proc
mount -t tmpfs tmpfs root/tmp
mount --bind /dev root/dev
shuffled() { sort | awk -v seed="$seed" 'BEGIN { srand(seed) } { print rand(), $0 }' | sort | cut -d' ' -f2; }
mapfile -t pages < <(find "$work/outside/pages" -name '*.html' -size +30k | shuffled)
mapfile -t pictures < <(find root/usr/share/doc/debian-handbook -name '*.png' -type f -size +40k | shuffled)
mapfile -t photos < <(find "$work/outside/photos" -type f | shuffled)
paragraphs() { sed 's/<[^>]*>//g' "${pages[$1]}" | tr -cs 'a-zA-Z0-9.,' ' ' | tail -c "$2" | fold -sw 600 | sed 's|.*|<text:p>&</text:p>|'; }
picture() { echo "<text:p><draw:frame svg:width=\"12cm\" svg:height=\"9cm\"><draw:image><office:binary-data>$(base64 -w0 "${pictures[$1]}")</office:binary-data></draw:image></draw:frame></text:p>"; }

save() { # save COUNT saves and exports the first so many documents, each to a new file that replaces the last
  local n kind space
  for n in $(seq "$1"); do
    { echo '<?xml version="1.0" encoding="UTF-8"?><office:document'
      for space in office:office text:text draw:drawing svg:svg-compatible; do echo "xmlns:${space%:*}=\"urn:oasis:names:tc:opendocument:xmlns:${space#*:}:1.0\""; done
      echo 'office:version="1.3" office:mimetype="application/vnd.oasis.opendocument.text"><office:body><office:text>'
      cat root/tmp/"$n".body
      echo '</office:text></office:body></office:document>'
    } >root/tmp/"$n".fodt
  done
  for kind in "$format" pdf; do chroot root sh -c "cd /tmp; HOME=/tmp TMPDIR=/tmp soffice --headless --convert-to $kind --outdir out *.fodt" >/dev/null; done
  for n in root/tmp/out/*; do cp "$n" disk/documents/saving && mv disk/documents/saving disk/documents/"${n##*/}"; done
  rm -r root/tmp/out root/tmp/*.fodt
  sync -f disk
}
pull() { git -C disk/clone fetch -q "$repository" "+$(git -C "$repository" rev-parse "HEAD~$1"):refs/heads/theirs" && git -C disk/clone checkout -q --detach theirs && git -C disk/clone gc -q; }
caches() { rm -f disk/*.bin && apt-cache -qq gencaches -o Dir::Cache::pkgcache="$PWD/disk/all.bin" -o Dir::Cache::srcpkgcache="$PWD/disk/lists.bin" -o Dir::State::status="$1"; }

truncate -s 1G image.raw
mkfs.ext4 -q -b 4096 -E lazy_itable_init=0 image.raw
cp image.raw before.raw
mount -o loop before.raw disk
mkdir disk/{documents,photos}
for n in $(seq 52); do { paragraphs "$n" 20000; picture "$n"; } >root/tmp/"$n".body; done
save 52
cp "${photos[@]:0:3}" disk/photos
git init -q -b main disk/clone
pull $((seed * 100 + 30))
caches "$PWD/root/var/lib/dpkg/status"
umount disk

cp before.raw after.raw
mount -o loop after.raw disk
for round in 1 2 3 4 5; do
  for n in $(seq 20); do paragraphs $((40 + round * 20 + n)) 500 | sed -i "$((round * 6))r /dev/stdin" root/tmp/"$n".body; done
  save 20
done
pull $((seed * 100))
caches /var/lib/dpkg/status
cat "${photos[@]:3}" | head -c 6900000 | split -b 2300000 - disk/photos/new
umount disk

cp after.raw trimmed.raw
mount -o loop trimmed.raw disk
fstrim disk
du -sm disk/*
umount disk
