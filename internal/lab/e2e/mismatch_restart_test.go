//go:build long || external

package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The daemon dies as the destination resumes the desktop, and so before it has hashed anything.
func TestASourcesNextDaemonFindsAMissedWrite(t *testing.T) {
	w := onLoopback(t)
	d := w.boot("alice", light())
	source, spoil := d.host(), d.missedWrite()
	var restart heal
	sprung := d.trap("send Open", nil, func(s step) {
		spoil(s)
		restart = w.hit(w.KillDaemon, source)
	})
	request(d, south)
	<-sprung
	restart()
	w.alarm(south, "memory that was not the source's.*: alice")
	d.stall("wrong memory")
	require.Equal(t, 1, d.reboots())
}
