//go:build external

package e2e

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

func TestARevokedTokenIsDeadAtAHostThatIsCutOff(t *testing.T) {
	w := newWorld(t, shaped(100))
	host := cluster.Node(w.give("ann", "anns", north).show().GetHost())
	thief, _ := w.issue("ann", host)
	c := thief.through(host).connect("anns", "--follow=false")
	conn := c.dial()

	reconnect := w.hit(w.links().IsolateNode, host)
	w.on(w.others(host)[0]).must("token", "revoke", "ann")
	_, err := conn.Write([]byte("typed afterwards"))
	require.NoError(t, err)
	reconnect.after(time.Second)
	echo, _ := io.ReadAll(conn) // until it is reset
	require.Empty(t, echo)
	c.quits("revoked")
}
