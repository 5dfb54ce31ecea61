#!/usr/bin/env bash
# Usage: build-page.sh FOLDER    (with Go and npm)
# Builds the users' page, for a node's page.files: its own files, the client as WebAssembly, and noVNC from its package.
set -euo pipefail
umask 022
out=$(realpath -m "${1:?usage: build-page.sh FOLDER}")
cd "$(dirname "$0")/.."
novnc=@novnc/novnc@1.7.0
sha512=b9c1093b1e13d9abc844295ea1d93b6286d98f93b619ad8078b7d0ebd03fca31bd1c76dadbe3c38304a437716db6b986fbbd191b1db5b0494d168b8ad77473c8
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

archive=$work/$(cd "$work" && npm pack --loglevel error --prefer-offline "$novnc")
sha512sum --check --quiet <<<"$sha512 $archive"
GOOS=js GOARCH=wasm go build -trimpath -buildvcs=false -ldflags=-s -o "$work/client.wasm" ./cmd/driftdesk

mkdir -p "$out/novnc"
tar -xf "$archive" -C "$out/novnc" --touch --no-same-owner --no-same-permissions --strip-components 1 package/{core,vendor,docs,AUTHORS,LICENSE.txt}
install -m 644 -t "$out" internal/user/page/static/*.{html,css,js,svg} "$(go env GOROOT)/lib/wasm/wasm_exec.js"
gzip --no-name <"$work/client.wasm" >"$out/client.wasm.gz"
