#!/bin/bash
# Runs once inside the root file system, with a network. Gathers in /outside what a day brings in from elsewhere.
# None of it may stay in the image, or a transfer would find it there, as it never would a real day's.
set -euo pipefail
export DEBIAN_FRONTEND=noninteractive
mkdir -p /outside/{packages,pages,photos,sources,videos} /tmp/fetch
cd /tmp/fetch
apt-get download postgresql-doc-15 python-django-doc git-doc sqlite3-doc mate-backgrounds libstb-dev
for deb in *.deb; do dpkg-deb -x "$deb" .; done
cp -r usr/share/doc/{postgresql-doc-15,python-django-doc,git-doc,sqlite3} /outside/pages
find usr/share/backgrounds -name '*.jpg' -type f -size -3000k -exec cp -t /outside/photos {} +
cp usr/include/stb/stb_{image,image_write,image_resize,truetype,vorbis,ds,sprintf,dxt,perlin,c_lexer}.h /outside/sources

cd /outside/packages
apt-get download vim-runtime vim git git-man perl-modules-5.36 libperl5.36 gdb cmake cmake-data nmap-common \
  emacs-common libruby3.1 php8.2-cli valgrind python3-numpy python3-sympy fonts-noto-core gimp-data inkscape-tutorials mercurial-common

apt-get install -y --no-install-recommends -o Dpkg::Options::=--force-unsafe-io ffmpeg
for photo in $(find /outside/photos -type f | sort | head -12); do
  ffmpeg -nostdin -loglevel error -i "$photo" -vf 'scale=1280:-2,zoompan=z=1+on/300:x=on/2:y=on/4:d=600:s=480x270:fps=10,noise=alls=6:allf=t' \
    -c:v libvpx -deadline realtime -b:v 600k "/outside/videos/$(basename "$photo" .jpg).webm"
done
apt-get purge -y --auto-remove ffmpeg
apt-get clean

cd /outside
rm -r /tmp/fetch
find . -type f -printf '%P\n' | sort >/tmp/index
mv /tmp/index index
