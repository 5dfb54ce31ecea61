//go:build external

package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// carried returns the bytes that have crossed a site's uplink, both ways.
func (w *world) carried(site cluster.Site) int64 {
	stats, err := w.links().Stats()
	require.NoError(w.t, err)
	return int64(stats.Traffic[site].Up + stats.Traffic[site].Down)
}

func (d *desktop) latest() *apiv1.Move {
	moves := d.show().GetMoves()
	return moves[len(moves)-1]
}

func TestAWaitingRequestShowsItsPlaceAndItsArrival(t *testing.T) {
	w := newWorld(t, shaped(slowMbit))
	small, large := w.boot("alice", dense(8)), w.boot("bob", dense(16))
	w.must("image", "import", w.write("base.raw", baseImage(baseKey)), "--name", "base", "--site", string(south)) // a move has no place while it waits for a layer
	move(small, west)
	first, second := request(small, south), request(large, south)
	var waiting *apiv1.Move
	w.eventually(func(c *assert.CollectT) {
		waiting = large.latest()
		assert.Equal(c, apiv1.MoveState_MOVE_STATE_WAITING, waiting.GetState())
		assert.EqualValues(c, 1, waiting.GetMovesAhead())
	})
	seen := time.Now()
	require.Regexp(t, `waiting at place 2 for the link; should arrive in \d`, w.on(desk).run("move", "watch", "bob").stderr)
	sooner, later := small.ends(first, arrived).GetEnded().AsTime(), large.ends(second, arrived).GetEnded().AsTime()
	require.Less(t, sooner, later)
	require.InEpsilon(t, later.Sub(seen), waiting.GetForecastArrival().AsDuration(), 0.5)
}

func TestADryRunCountsTheQueue(t *testing.T) {
	w := newWorld(t, shaped(slowMbit))
	w.copyAhead(false, north, south)
	ahead, behind := w.boot("alice", dense(16)), w.boot("bob", dense(20))
	w.must("image", "import", w.write("base.raw", baseImage(baseKey)), "--name", "base", "--site", string(south))
	id := request(ahead, south)
	f := decode(w.on(desk), new(apiv1.ForecastMoveResponse), "move", "bob", string(south), "--dry-run")
	forecast := time.Now()
	require.EqualValues(t, 1, f.GetMovesAhead())
	ended := behind.ends(request(behind, south), arrived).GetEnded().AsTime()
	require.InEpsilon(t, ahead.ends(id, arrived).GetEnded().AsTime().Sub(forecast), f.GetQueued().AsDuration(), 0.5)
	require.InEpsilon(t, ended.Sub(forecast), f.GetDuration().AsDuration(), 0.3)
}

func TestTheOperatorsCapIsObeyedAtEitherEnd(t *testing.T) {
	w := newWorld(t, shaped(100))
	w.copyAhead(false, north)
	require.Contains(t, w.on(desk).run("site", "uplink", "north", "--mbit", "0.5").stderr, "must be from 1")
	for _, site := range []cluster.Site{north, south} {
		w.each(string(site), func(w *world) {
			require.Regexp(w.t, fmt.Sprint("Mbit/s +", slowMbit), w.must("site", "uplink", string(site), "--mbit", fmt.Sprint(slowMbit)))
			desktops := []*desktop{w.boot(newName(), dense(4)), w.boot(newName(), dense(4)), w.boot(newName(), dense(4))}
			began, before := time.Now(), w.carried(site)
			var ids []string
			for _, d := range desktops {
				ids = append(ids, request(d, south))
			}
			for i, d := range desktops {
				d.ends(ids[i], arrived)
			}
			require.Less(w.t, float64(w.carried(site)-before)/mib/time.Since(began).Seconds(), slowMiBS*1.05, "acknowledgements count too")
			require.Regexp(w.t, "Mbit/s +100", w.must("site", "uplink", string(site), "--mbit", "0"))
		})
	}
}

func TestMovesGoOnWithinTwoSecondsOfTheirSchedulersDeath(t *testing.T) {
	w := newWorld(t, shaped(slowMbit))
	w.copyAhead(false, north, south)
	leader := func(w *world, site cluster.Site) cluster.Node {
		return cluster.Node(decode(w.on(desk), new(apiv1.StatusResponse), "status", "--site", string(site)).GetSites()[0].GetLeader())
	}
	for _, site := range []cluster.Site{north, south} {
		w.each(string(site), func(w *world) {
			const size = 4 + 8
			desktops := []*desktop{w.boot(newName(), dense(4)), w.boot(newName(), dense(8))}
			schedulers := []cluster.Node{leader(w, north), leader(w, south)}
			for _, d := range desktops {
				if slices.Contains(schedulers, d.host()) {
					move(d, w.others(d.host())[0])
				}
			}
			before, keeper := w.carried(south), w.others(schedulers[1])[0]
			ids := []string{request(desktops[0], keeper), request(desktops[1], keeper)}
			w.eventually(func(c *assert.CollectT) { assert.Greater(c, w.carried(south)-before, int64(3*mib)) })
			began, sent := time.Now(), w.carried(south)
			w.hit(w.Kill, leader(w, site))
			for ; sent-before < size*mib; began, sent = time.Now(), w.carried(south) {
				w.eventually(func(c *assert.CollectT) { assert.Greater(c, w.carried(south), sent+mib/8) })
				require.Less(w.t, time.Since(began), 2*time.Second)
			}
			for i, d := range desktops {
				d.ends(ids[i], arrived)
				require.Zero(w.t, d.reboots())
			}
		})
	}
}

func TestARunawayIsRefusedBeforeItHasSpentTheLink(t *testing.T) {
	w := newWorld(t, shaped(slowMbit))
	p := noisy(64, 12)
	p.MemoryMix = dense(64).MemoryMix
	d := w.boot("builder", p)
	m := d.ends(request(d, south), apiv1.MoveState_MOVE_STATE_REFUSED)
	require.Regexp(t, `cannot converge.* changed [\d.]+ MiB/s.* link carries 2\.\d MiB/s`, m.GetReason())
	require.Less(t, m.GetEnded().AsTime().Sub(m.GetRequested().AsTime()), 10*time.Second)
	require.Less(t, m.GetBytesSent(), uint64(32*mib))
	require.Len(t, d.runs(), 1, "it was never paused")
	d.judge()
}
