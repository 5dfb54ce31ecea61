//go:build long || external

package e2e

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestADesktopIsNotHandedToAProcessThatHangs(t *testing.T) {
	w := onLoopback(t)
	d := w.boot("alice", light())
	var hung int
	sprung := d.trap("check", nil, func(step) {
		for _, node := range w.Nodes(south) {
			_ = filepath.WalkDir(w.nodes[node].RunDir, func(path string, _ fs.DirEntry, _ error) error {
				if filepath.Base(path) == "pid" {
					text, _ := os.ReadFile(path)
					if _, err := fmt.Sscan(string(text), &hung); assert.NoError(t, err) {
						assert.NoError(t, syscall.Kill(hung, syscall.SIGSTOP))
					}
				}
				return nil
			})
		}
	})
	w.must("move", "alice", "south")
	w.sprung(sprung)
	require.NotZero(t, hung)
	left := d.runs()[0].pid
	d.await("run at south", func() bool { return d.starts[len(d.starts)-1].pid != left })
	require.Zero(t, d.reboots())
}
