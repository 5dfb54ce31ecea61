//go:build external

package e2e

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQEMUReadsAnExport(t *testing.T) {
	w := onLoopback(t)
	m := w.idle("alice").open(baseImage(baseKey))
	m.scribble()
	want, packed := w.write("want.raw", m.want), m.export(".qcow2")
	for _, args := range [][]string{{"check", "-f", "qcow2", packed}, {"compare", "-f", "qcow2", packed, want}, {"compare", "-f", "raw", m.export(".img"), want}} {
		out, err := exec.CommandContext(w.soon(), "qemu-img", args...).CombinedOutput()
		require.NoError(t, err, "%s", out)
	}
}
