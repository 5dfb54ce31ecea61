//go:build external

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/smallguest"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

// feignedKVM is a QEMU that emulates when it is asked for KVM. Its file's name is its processor's vendor.
const feignedKVM = `#!/bin/sh
for a; do
  case $a in kvm) a=tcg ;; Nehalem*) a=$a,vendor=${0##*/} ;; esac
  shift && set -- "$@" "$a"
done
exec ` + emulator + ` "$@"`

func TestAGuestKeepsTheAcceleratorThatItBootedWith(t *testing.T) {
	w := newWorld(t, testbed.Options{Sites: threeSites(), Loopback: true})
	for node, vendor := range map[cluster.Node]string{"south/1": "GenuineIntel", "south/2": "AuthenticAMD", "west/1": "AuthenticAMD"} {
		program, path := filepath.Join(w.dir, vendor), config.LocalNodePath(filepath.Join(w.dir, "lab-cluster"), node)
		require.True(t, w.tool("sh", "-c", `echo "$1" >"$0" && chmod +x "$0" && sed -i '/^qemu_accel/s/tcg/auto/' "$2"`, program, feignedKVM, path))
		require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, "qemu = %q\n%s", program, w.read(path)), 0o600))
		w.restart(node)
	}
	w.whole()
	w.must("desktop", "create", "ann", "--image", "base", "--guest", "qemu", "--cpus", "1", "--memory", "96MiB", "--site", "north")
	w.must("move", "ann", "south/1")
	w.must("move", "ann", "south/2") // so it is still emulated

	w.must("desktop", "stop", "ann", "--force")
	w.must("desktop", "start", "ann")
	require.Contains(t, w.fails(refused, "move", "ann", "south/1"), "this node has kvm/GenuineIntel")
	require.Contains(t, w.fails(refused, "move", "ann", "north"), "it needs kvm/AuthenticAMD")
	w.must("move", "ann", "west/1")
	require.Contains(t, w.fails(refused, "move", "ann", "west/2"), "it needs kvm/AuthenticAMD")
}

func TestOneCommandTriesKVMWithRealMoves(t *testing.T) {
	takeTurn(t)
	dir := t.TempDir()
	program, disk := filepath.Join(dir, "GenuineIntel"), filepath.Join(dir, "small.raw")
	require.NoError(t, smallguest.Build(t.Context(), disk))
	runIn(t, dir, "sh", "-c", `echo "$1" >"$0" && chmod +x "$0"`, program, feignedKVM)
	try := func(program string) (string, error) {
		out, err := driftdesk(t.Context(), "", "lab", "try-kvm", disk, "--dir", dir, "--qemu", program, "--memory", "160MiB", "--moves", "2", "--stay", "1s").CombinedOutput()
		return string(out), err
	}
	out, err := try(program)
	require.NoError(t, err, out)
	require.Regexp(t, `(?s)kvm/GenuineIntel.*Move 1 sent.*Move 2 sent.*ran on through 2 moves`, out)

	out, err = try("false")
	require.Error(t, err)
	require.Contains(t, out, "QEMU ends under KVM")
}
