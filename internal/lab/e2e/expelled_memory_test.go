//go:build long || external

package e2e

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAnExpelledNodeKeepsNoProcessOfADesktopThatHasLeft(t *testing.T) {
	w := onLoopback(t)
	d := w.boot("alice", light())
	source, pid := d.host(), d.runs()[0].pid
	left, err := os.FindProcess(pid)
	require.NoError(t, err)
	d.trap(certain, nil, func(step) { assert.NoError(t, left.Signal(syscall.SIGSTOP)) }) // so that it cannot end by itself
	d.ends(request(d, south), arrived)
	w.must("roster", "expel", string(source), "--yes")
	w.awaitRemoval(source)
	w.eventually(func(c *assert.CollectT) {
		f, _, err := openMemory(pid)
		if !assert.Error(c, err, "the process still has its user's memory") {
			f.Close()
		}
	})
}
