#!/usr/bin/env bash
# Builds the static binary and the .deb, in dist/ or in the folder given. GOARCH may be amd64 or arm64.
set -euo pipefail
umask 022
out=$(realpath -m "${1:-$(dirname "$0")/../dist}")
cd "$(dirname "$0")/.."
root=$(mktemp -d)
trap 'rm -rf "$root"' EXIT

CGO_ENABLED=0 go build -trimpath -buildvcs=auto -o "$out/driftdesk" ./cmd/driftdesk
cp -r packaging/root/. "$root"
chmod -R u+w,go=rX "$root"
install -D "$out/driftdesk" "$root/usr/bin/driftdesk"
packaging/build-page.sh "$root/usr/share/driftdesk/page"
install -D deploy/build-debian-image.sh "$root/usr/sbin/driftdesk-build-image"
install -D -m 644 LICENSE "$root/usr/share/doc/driftdesk/copyright"

# The manual links to the journal and to pages beside the code. So every page goes in, with each file that one links to.
mapfile -t pages < <(find README.md CHANGELOG.md docs experiments internal journal spec tools -name '*.md')
{ printf '%s\n' "${pages[@]}" && grep -oHP '\]\(\K[^):#]+(?=[#)])' "${pages[@]}" | sed 's|[^/]*:||'; } |
  xargs -d '\n' realpath -m --relative-to=. | sort -u |
  tar -c --no-recursion --ignore-failed-read --mode=u+w,go=rX -T - | tar -x -C "$root/usr/share/doc/driftdesk"

GOARCH='' go run ./cmd/driftdesk completion bash | install -D -m 644 /dev/stdin "$root/usr/share/bash-completion/completions/driftdesk"

# Go's v1.2.3-0.DATE-COMMIT comes before v1.2.3, and so does Debian's 1.2.3~0.DATE~COMMIT.
version=$(go version -m "$out/driftdesk" | awk '$1 == "mod" { print $3 }' | sed 's/^v//; s/(devel)/0/; s/-/~/g')
printf 'Version: %s\nArchitecture: %s\n' "$version" "$(go env GOARCH)" >>"$root/DEBIAN/control"
dpkg-deb --root-owner-group -Zgzip --build "$root" "$out"
