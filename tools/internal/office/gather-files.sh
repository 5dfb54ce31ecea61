#!/bin/bash
# Usage: gather-files.sh WORK    (on Debian 12)
# Makes WORK/outside/files.tar, unless that exists: over 2 GB of PDFs, pictures, music, web pages and source code, to be a user's own.
set -euo pipefail
work=$(realpath "${1:?usage: gather-files.sh WORK}")
[ -e "$work/outside/files.tar" ] && exit

scratch=$(mktemp -d "$work/files.XXXXXX")
trap 'rm -rf "$scratch"' EXIT
cd "$scratch"
packages=(gnome-backgrounds golang-1.19-src linux-doc-6.1 openjdk-17-doc plasma-workspace-wallpapers
  texlive-{latex-extra,pictures,publishers}-doc wesnoth-1.16-music)
apt-get download "${packages[@]}"
for name in "${packages[@]}"; do
  dpkg-deb -x "$name"_*.deb "$name"
  rm "$name"_*.deb
done
tar -cf files.tar --remove-files "${packages[@]}"
mv files.tar "$work/outside"
