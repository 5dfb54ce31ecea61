//go:build long || external

package e2e

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A peer has logged OPEN, so only the new host's daemon can end the pause.
func TestADaemonThatIsStoppedInAFreezeEndsItFirst(t *testing.T) {
	w := onLoopback(t)
	d := w.boot("alice", light())
	var host cluster.Node
	var restart heal
	var stopping sync.WaitGroup
	trap := d.trap("received Opened", nil, func(s step) {
		host = s.Node
		stopping.Go(func() { restart = w.hit(w.StopDaemon, host) })
		<-time.After(100 * time.Millisecond) // in which the signal comes
	})
	id := request(d, south)
	w.sprung(trap)
	stopping.Wait()
	recorded := strings.Contains(w.log(host), "msg=arrived")
	d.await("run again", func() bool { return recorded || len(d.starts) > 1 })
	restart()
	d.ends(id, arrived)
	d.writes()
	require.Zero(t, d.reboots())
}
