package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/driftdesk/driftdesk/tools/audit/history"
	"github.com/driftdesk/driftdesk/tools/audit/rig"
)

// commuter has a commute, and changes only when the audit writes its disk or restarts it.
const commuter = "commuter"

// createFromSheet creates the commuter, between a site and any other.
func (d *desktop) createFromSheet(ctx context.Context, shell rig.Shell, home string, flags ...string) error {
	work := d.Sites()[0]
	if work == home {
		work = d.Sites()[1]
	}
	sheet := d.Path(".csv")
	if err := os.WriteFile(sheet, fmt.Appendf(nil, "name,home,work,user\n%s,%s,%s,%[1]s\n", d.Name, home, work), 0o600); err != nil {
		return err
	}
	return shell.Run(ctx, append([]string{"desktop", "bulk-create", sheet}, flags...)...).Failure()
}

// commute changes the desktop, and makes its next trip as soon as `desktop ready` says that it may.
func (d *desktop) commute(ctx, working context.Context, draw *rand.Rand) {
	const comparedWithin = 5 * time.Second // after which an answer that is older than the change will do
	if d.settle(ctx) == nil {
		return
	}
	if draw.IntN(4) == 0 { // which fills its memory anew
		d.Give(ctx, "desktop stop "+d.Name+"; desktop start "+d.Name)
	} else {
		d.disk.session(ctx, func(c *diskClient) { c.rewrite(draw, d.disk.stretch) })
	}
	changed, hinted := history.Now(), false
	for rig.Rest(working, 300*time.Millisecond) {
		trip, ready := d.askReady(ctx, rig.Pick(draw, []int64{64 << 10, 64 << 20}))
		if !hinted && trip.Site != "" { // so that the host looks for changes now
			hinted = d.Give(ctx, fmt.Sprint("prepare ", d.Name, " ", trip.Site))
		}
		if ready && (trip.Compared > changed || trip.From > changed+comparedWithin) {
			id := fmt.Sprint(d.Name, "-", int64(trip.From))
			r := d.Ask(ctx, "move", d.Name, trip.Site, "--id", id, "--json")
			if trip.To = history.Now(); r.Decode(&trip.Move) != nil {
				trip.Move.Reason = r.Err
			}
			d.Log.Add(trip)
			return
		}
		if history.Now() > changed+rig.Patience {
			return // the next turn starts it, if it is stopped
		}
	}
}

// askReady returns the beginning of a trip, which has no site if the command told of none.
func (d *desktop) askReady(ctx context.Context, within int64) (trip history.Trip, ready bool) {
	var answer struct {
		Trips []struct {
			Ready   bool
			Standby struct {
				Site     string
				Lacks    int64 `json:"bytes_behind,string"`
				Compared time.Time
			}
		}
	}
	trip = history.Trip{Span: history.Since(history.Now()), Desktop: d.Name, Within: within}
	err := d.Ask(ctx, "desktop", "ready", "--user", d.Name, "--within", fmt.Sprint(within>>10, "KiB"), "--json").Decode(&answer)
	if err != nil || len(answer.Trips) != 1 {
		return trip, false
	}
	s := answer.Trips[0].Standby
	trip.Site, trip.Lacks, trip.Compared = s.Site, s.Lacks, history.At(s.Compared)
	return trip, answer.Trips[0].Ready
}
