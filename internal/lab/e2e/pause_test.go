//go:build long || external

package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

// waits returns the desktop's latest move once that is waiting for a reason.
func (d *desktop) waits(pattern string) (m *apiv1.Move) {
	d.t.Helper()
	d.eventually(func(c *assert.CollectT) {
		moves := d.show().GetMoves()
		m = moves[len(moves)-1]
		assert.Equal(c, apiv1.MoveState_MOVE_STATE_WAITING, m.GetState())
		assert.Regexp(c, pattern, m.GetReason())
	})
	return m
}

func TestPausedMovesWaitAndThenGoOn(t *testing.T) {
	w := onLoopback(t)
	w.each("at either end, in the middle of a round", func(w *world) {
		w.must("site", "uplink", "south", "--mbit", "2")
		d := w.boot(newName(), dense(12))
		id := request(d, south)
		for _, site := range []string{"south", "north"} {
			w.eventually(func(c *assert.CollectT) {
				assert.Equal(c, apiv1.MoveState_MOVE_STATE_COPYING, d.show().GetMoves()[0].GetState())
			})
			w.must("moves", "pause", "--site", site, "--reason", "new switch")
			d.waits("moves are paused at site " + site + ` by admin \(new switch\)`)
			require.Contains(w.t, w.must("status"), "ALARM "+site+": moves are paused")
			if site == "north" { // a dry run lasts long enough for the rest to be sent at this rate
				w.must("site", "uplink", "south", "--mbit", "0")
				require.Contains(w.t, w.must("move", d.name, "south", "--dry-run"), "would wait")
				require.Less(w.t, d.waits("paused").GetBytesSent(), d.show().GetMemoryBytes())
			}
			w.must("moves", "resume", "--site", site)
		}
		d.ends(id, arrived)
		d.judge()
	})
	w.each("nothing is copied ahead", func(w *world) {
		d := w.boot(newName(), dense(2))
		w.must("moves", "pause", "--site", "south")
		w.must("prepare", d.name, "south")
		w.must("prepare", d.name, "west")
		d.standsBy(west)
		files := d.shelved(south)
		require.Empty(w.t, files)
		w.must("moves", "resume")
	})
	w.each("a cutover finishes", func(w *world) {
		d := w.boot(newName(), light())
		paused := make(chan struct{})
		d.trap("send Ready", nil, func(step) {
			go func() {
				defer close(paused)
				_, err := w.api.PauseMoves(w.t.Context(), &apiv1.PauseMovesRequest{Paused: true, All: true})
				assert.NoError(w.t, err)
			}()
			<-time.After(30 * time.Millisecond)
		})
		id := request(d, south)
		w.sprung(paused)
		d.writes()
		w.must("moves", "resume")
		d.ends(id, arrived)
		d.judge()
		require.Zero(w.t, d.reboots())
	})
	w.each("a silent site hears later", func(w *world) {
		wake := w.hit(w.KillDaemon, w.Nodes(south)...)
		require.Contains(w.t, w.fails(unreachable, "moves", "pause"), "no answer from south")
		w.alarm(north, "has not yet reached south")
		wake()
		w.alarm(south, "moves are paused")
		w.must("moves", "resume")
		w.whole()
	})
}
