//go:build long || external

package e2e

import (
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The daemon dies as the destination resumes the desktop, and so before it has hashed anything.
func TestASourcesNextDaemonFindsAMissedWrite(t *testing.T) {
	t.Parallel()
	for _, straggles := range []bool{false, true} {
		t.Run(fmt.Sprint("the process answers late: ", straggles), func(t *testing.T) {
			w := onLoopback(t)
			d, spoil := w.bootLeaky("alice")
			source := d.host()
			process, err := os.FindProcess(d.runs()[0].pid)
			require.NoError(t, err)
			var restart heal
			sprung := d.trap(certain, nil, func(s step) {
				spoil(s)
				restart = w.hit(w.KillDaemon, source)
			})
			request(d, south)
			<-sprung
			if straggles {
				require.NoError(t, process.Signal(syscall.SIGSTOP))
			}
			if restart(); straggles {
				w.eventually(func(c *assert.CollectT) { assert.Contains(c, w.log(source), "cannot adopt a guest yet") })
				require.NoError(t, process.Signal(syscall.SIGCONT))
			}
			w.alarm(south, "memory that was not the source's.*: alice")
			d.stall("wrong memory")
			require.Equal(t, 1, d.reboots())
		})
	}
}
