//go:build external

package e2e

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/check"
	"github.com/driftdesk/driftdesk/internal/lab/network"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

var laptop = network.Roamer{Name: "laptop", Link: network.Conditions{
	Mbit: 50, Queue: 50 * time.Millisecond, Delay: 2 * time.Millisecond, Jitter: 2 * time.Millisecond, LossPercent: 1,
}}

// standAt puts the laptop on a line that has north at 0, south at 60 and west at 120, in ms of round trip.
func (w *world) standAt(position int) {
	trips := map[cluster.Site]time.Duration{}
	for i, site := range []cluster.Site{north, south, west} {
		trips[site] = (time.Duration(position-60*i) * time.Millisecond).Abs()
	}
	require.NoError(w.t, w.links().Place(laptop, trips))
}

// walk takes the laptop along the line, and uses a connection at every step.
func (w *world) walk(conn net.Conn, from, to int) {
	pace := time.Tick(50 * time.Millisecond)
	for position := from; position != to; <-pace {
		position += max(min(to-position, 1), -1)
		w.standAt(position)
		w.works(conn)
	}
}

// commuter returns ann's shell on the laptop. She and her desktop are at north.
func (w *world) commuter() (*desktop, shell) {
	w.standAt(0)
	d := w.give("ann", "anns", north)
	user, _ := w.issue("ann", laptop.Node())
	return d, user
}

// journey lists the ends of a desktop's moves, such as "south arrived".
func (d *desktop) journey() (ends []string) {
	for _, m := range d.show().GetMoves() {
		ends = append(ends, m.GetTo()+" "+strings.ToLower(strings.TrimPrefix(m.GetState().String(), "MOVE_STATE_")))
	}
	return ends
}

func TestTheDesktopFollowsItsUser(t *testing.T) {
	options := shaped(100)
	options.Roamers, options.Sites[2].Memory = []network.Roamer{laptop}, 24<<20 // one desktop a node, and one node spare
	w := newWorld(t, options)
	w.each("along a commute, with a hint first", func(w *world) {
		d, user := w.commuter()
		c := user.connect("anns")
		conn := c.dial()
		w.walk(conn, 0, 27)
		c.says("south is getting closer")
		require.Contains(w.t, d.show().GetLikelySites(), "south")
		require.Empty(w.t, d.journey())

		w.walk(conn, 27, 60)
		c.says("connected through south.*asked for the desktop to move to south.*the move to south is done")
		w.works(conn)
		require.Equal(w.t, []string{"south arrived"}, d.journey())
		require.True(w.t, d.show().GetMoves()[0].GetByUser())
	})
	w.each("but not to and fro between two similar sites", func(w *world) {
		d, user := w.commuter()
		w.standAt(30)
		conn := user.connect("anns").dial()
		for range 10 {
			w.walk(conn, 30, 32)
			w.walk(conn, 32, 28)
			w.walk(conn, 28, 30)
		}
		require.Empty(w.t, d.journey())
	})
	w.each("to the next nearest site, until the nearest has room", func(w *world) {
		d, user := w.commuter()
		for i := range 2 {
			w.give("bob", fmt.Sprint("bobs", i), west)
		}
		w.standAt(120)
		c := user.connect("anns")
		conn := c.dial()
		c.says("cannot move to west: site west is full.*the desktop is at south.*cannot move to west")
		c.says("the move to south is done")
		w.must("desktop", "delete", "bobs0")
		c.says("the move to west is done")
		w.works(conn)
		require.Equal(w.t, west, cluster.Site(d.show().GetSite()))
	})
	w.each("only once it is unpinned", func(w *world) {
		d, user := w.commuter()
		w.must("desktop", "pin", "anns")
		w.standAt(60)
		c := user.connect("anns")
		c.says("cannot move to south: desktop anns is pinned")
		conn := c.dial()
		require.Empty(w.t, d.journey())
		w.must("desktop", "unpin", "anns")
		c.says("the move to south is done")
		w.works(conn)
	})
	w.each("and a revocation cuts them off once it gets through", func(w *world) {
		_, user := w.commuter()
		c := user.connect("anns", "--follow=false")
		conn := c.dial()
		sever := func(a, b cluster.Site) heal {
			return w.strike(check.Fault{}, func() (testbed.Undo, error) { return w.links().Cut(a, b) })
		}
		c.says("connected through north")
		viaSouth := sever(north, south)
		sever(north, west)
		require.Contains(w.t, w.fails(unreachable, "token", "revoke", "ann"), "no answer from north")
		w.alarm(west, "revoked tokens may still open desktops at north")
		w.works(conn)

		viaSouth() // north still cannot hear the site that took the call
		w.cut(conn)
		c.quits("your token has been revoked")
		w.eventually(func(t *assert.CollectT) {
			assert.NotContains(t, w.on("south/1").must("status", "--site", "south"), "revoked")
		})
	})
}
