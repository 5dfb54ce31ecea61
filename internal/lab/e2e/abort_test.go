//go:build external

package e2e

import (
	"io"
	"path/filepath"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/guest/socket"
)

// cancelAt moves a desktop to south, and cancels twice at once while the named step is held up.
func (d *desktop) cancelAt(name string, hold time.Duration) *apiv1.Move {
	d.t.Helper()
	var answers [2]*apiv1.CancelMoveResponse
	var cancels sync.WaitGroup
	var asked atomic.Bool
	trap := d.trap(name, func(s step) order {
		if s.Name == "check" && asked.Load() { // a second attempt would race the cancels too
			cancels.Wait()
		}
		return order{}
	}, func(step) {
		for i := range answers {
			cancels.Go(func() {
				var err error
				answers[i], err = d.api.CancelMove(d.soon(), &apiv1.CancelMoveRequest{Name: d.name})
				assert.NoError(d.t, err)
			})
		}
		asked.Store(true)
		<-time.After(hold)
	})
	id := request(d, south)
	d.sprung(trap)
	cancels.Wait()
	m := d.follow(id)
	for _, answer := range answers {
		require.Equal(d.t, m.GetState().String(), answer.GetMove().GetState().String())
	}
	d.writes()
	require.Equal(d.t, map[apiv1.MoveState]cluster.Site{cancelled: north, arrived: south}[m.GetState()], d.host().Site(), "the move ended as %v", m.GetState())
	return m
}

func TestCancelInEveryStateTwiceAndRacingTheRelease(t *testing.T) {
	w := onLoopback(t)
	d := w.boot("alice", light())
	ends := map[apiv1.MoveState]bool{}
	for _, name := range arrivalSteps {
		ends[d.cancelAt(name, 20*time.Millisecond).GetState()] = true
		if d.onStep(nil); d.host().Site() != north {
			move(d, north)
		}
	}
	require.Equal(t, map[apiv1.MoveState]bool{arrived: true, cancelled: true}, ends)
	d.judge()
}

// abort cancels a move, and holds a step up until its attempt has failed.
func (d *desktop) abort(name string) {
	d.t.Helper()
	hold := handoff.ReadyDeadline + 50*time.Millisecond
	switch name {
	case "received Prepare":
		hold = handoff.SettleAfter/2 + 50*time.Millisecond
	case "send Open":
		hold = 3 * handoff.OpenDeadline
	}
	require.Equal(d.t, cancelled.String(), d.cancelAt(name, hold).GetState().String(), "at %s", name)
	d.onStep(nil)
}

// stages are the steps at which a move can still be made to fail.
var stages = []string{"check", "received Prepare", "send Seal", "send Ready", "send Open"}

func TestAbortAtEveryStageThenMoveToTheSameSiteAndToAnother(t *testing.T) {
	w := onLoopback(t)
	d := w.boot("alice", light())
	for _, name := range stages {
		for _, site := range []cluster.Site{south, west} {
			d.abort(name)
			move(d, site)
			move(d, north)
		}
	}
	require.Equal(t, 4*len(stages), d.judge().CutoversCompared)
}

func TestAfterEachAbortNothingIsLeftButTheStandby(t *testing.T) {
	// Every daemon has these loops, and they should be asleep: in a rest, or at the top of their stack, in their own select.
	loops := regexp.MustCompile(`( @ .*|/internal/(base/clock\.Sleep|move/standby\.rest)\+.*)\n.*/internal/move/` +
		`(preload\.\(\*Cache\)\.Run|standby\.\(\*Shelf\)\.(mend|tidy|keepToQuota)|send\.\(\*Mover\)\.(Run|recordCopies)|` +
		`catalog\.\(\*Catalog\)\.(Run|keepSketches\+.*\n.*/internal/move/catalog\.\(\*Catalog\)\.Run\.func1))\+`)
	// A sender rests with what it knows of the standby, and with its own copy open. Streams wait for their next session.
	waiting := regexp.MustCompile(`/internal/move/(send\.(\(\*sender\)\.(run|rest)|\(\*Mover\)\.(desktop\.func1|closeWhenDone))|` +
		`receive\.(\(\*Receiver\)\.(serve|Preload)|Listen\.func1)|standby\.(\(\*Shelf\)\.Run(\.func1)?|\(\*Memory\)\.flush))\+`)
	w := onLoopback(t)
	d := w.boot("alice", light())
	for _, name := range stages {
		d.abort(name)
		w.eventually(func(c *assert.CollectT) {
			assert.Len(c, w.stored(south, d.name), 3)
			assert.Len(c, w.guests(north), 1)
			assert.Empty(c, w.guests(south))
			for _, node := range w.Nodes("") {
				insides := loops.ReplaceAllString(w.insides(node), "")
				assert.NotRegexp(c, `/internal/(move|net/uplink\.\(\*Flow)\S*\+0x`, waiting.ReplaceAllString(insides, ""), "at %s", node)
				if node.Site() == south {
					assert.NotRegexp(c, `memfd|\(deleted\)|/internal/(host/machine\.\(\*Pool|guest/nbd\.)`, insides, "at %s", node)
				}
			}
		})
	}
	d.judge()

	w.must("desktop", "delete", d.name, "--keep", "0")
	d.goneFrom(north)
	d.goneFrom(south)
	for _, node := range w.Nodes("") {
		w.eventually(func(c *assert.CollectT) {
			assert.NotRegexp(c, `memfd|\(deleted\)|/internal/move/(send|session|source)\.|standby\.\(\*Memory`, loops.ReplaceAllString(w.insides(node), ""), "at %s", node)
		})
	}
}

func (w *world) insides(node cluster.Node) string {
	conn, err := socket.Dial(w.t.Context(), filepath.Join(w.nodes[node].RunDir, insidesSocket))
	require.NoError(w.t, err)
	defer conn.Close()
	text, err := io.ReadAll(conn)
	require.NoError(w.t, err)
	require.Contains(w.t, string(text), "/internal/node.")
	return string(text)
}
