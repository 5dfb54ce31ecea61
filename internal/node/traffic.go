package node

import (
	"context"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/policy"
)

const (
	sampleTrafficEvery = 250 * time.Millisecond

	// The uplink's history has a period for each minute of the users' day. The ledger hears of one in parts, so that a report is not long behind.
	trafficPeriod      = time.Minute
	leastTrafficPeriod = 2 * time.Second
	recordTrafficEvery = 5 * time.Second

	// fullAbove is the part of its capacity at which a link counts as full. Turns change hands in the rest.
	fullAbove = 0.8
)

// recordTraffic keeps the uplink's history in the ledger, while this node schedules it. An idle link costs no entry.
func (n *node) recordTraffic(ctx context.Context) error {
	period := max(time.Duration(float64(trafficPeriod)/n.cfg.TimeScale), leastTrafficPeriod)
	var part ledger.Traffic
	var recorded time.Time
	for clock.Sleep(ctx, clock.UntilBeat(sampleTrafficEvery)) == nil {
		now := time.Now()
		if start := now.Truncate(period).UnixMilli(); start != part.Start || now.Sub(recorded) >= recordTrafficEvery {
			if !idle(part.In) || !idle(part.Out) {
				_ = n.site.Apply(ctx, ledger.RecordTraffic{Traffic: part}) // the figures are only for reports
			}
			part, recorded = ledger.Traffic{Start: start, Length: period}, now
		}
		if out, in, ok := n.mail.link.Load(); ok {
			part.Out.Add(carried(out))
			part.In.Add(carried(in))
		}
	}
	return nil
}

func idle(c ledger.Carried) bool { return c == ledger.Carried{Capacity: c.Capacity} }

// carried returns what a load comes to between two samples.
func carried(l policy.Load) ledger.Carried {
	bytes := func(class policy.Class) int64 { return int64(float64(l.Classes[class]) * sampleTrafficEvery.Seconds()) }
	c := ledger.Carried{
		Moves: bytes(policy.MoveClass) + bytes(policy.CutoverClass), Ahead: bytes(policy.AheadClass), Users: bytes(policy.UserClass), Capacity: l.Capacity, Queue: l.Moves,
	}
	if float64(c.Moves+c.Ahead+c.Users) > fullAbove*float64(l.Capacity)*sampleTrafficEvery.Seconds() {
		c.Full = sampleTrafficEvery
	}
	return c
}
