package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// A bad day's rush hour is played in badRush. Its faults come at badPeak.
const badRush, badPeak, powerOffFor = 30 * time.Second, 10 * time.Second, 5 * time.Second

// A BadDay is a rush in which one site is silent throughout. At its peak another loses power, and the busiest node dies.
// No operator acts, and every move between the other sites must arrive.
type BadDay struct {
	Moves        int
	P99, Longest time.Duration

	// Once the power is back, all the site's desktops Run after so long, and all that were asked away meanwhile have Left.
	Run, Left time.Duration
}

type journey struct {
	*desktop
	from, to       cluster.Site
	asked, arrived time.Duration
}

func (c *city) badDay(travellers []*desktop) (day BadDay) {
	dark := c.roster.Sites()[c.Sites-1]
	witnesses := c.site(dark)[0].daemon.agent.State().Witnessing.Witnesses
	silent := witnesses[slices.IndexFunc(witnesses, func(site cluster.Site) bool { return !slices.Contains(c.popular, site) })]
	c.cut(string(silent), "", bothWays)
	var journeys []*journey
	for _, d := range travellers {
		if j := (&journey{desktop: d, from: d.record.Site, to: c.workplace(d)}); j.from != silent && j.to != silent {
			journeys = append(journeys, j)
			c.after(c.between(0, badRush), j.begin)
		}
	}

	c.run(badPeak)
	c.busiest().crash()
	var residents []*process
	for _, n := range c.site(dark) {
		residents = append(residents, n.guests...)
		c.after(powerOffFor, n.crash().heal)
	}
	c.run(powerOffFor)
	lit := c.now
	c.awaitReboots(residents)
	day.Run = c.now - lit

	c.await(badRush+c.failoverAfter, func() error {
		if i := slices.IndexFunc(journeys, func(j *journey) bool { return j.arrived == 0 }); i >= 0 {
			return fmt.Errorf("%s has not gone from %s to %s while %s is silent", journeys[i].name, journeys[i].from, journeys[i].to, silent)
		}
		return nil
	})
	var waits []time.Duration
	for _, j := range journeys {
		if waits = append(waits, j.arrived-j.asked); j.from == dark && j.asked < lit {
			day.Left = max(day.Left, j.arrived-lit)
		}
	}
	slices.Sort(waits)
	day.Moves, day.P99, day.Longest = len(waits), waits[(len(waits)-1)*99/100], slices.Max(waits)
	c.settle()
	return day
}

// begin asks at the desktop's own site, since an operator's usual choice of any node may fall on the silent one.
func (j *journey) begin() {
	j.asked = j.w.now
	j.w.order(&order{site: j.from, command: ledger.RequestMove{Name: j.name, ID: fmt.Sprint("m", j.w.next()), To: j.to}})
	j.watch()
}

func (j *journey) watch() {
	if p := j.running(); p != nil && p.node.site == j.to {
		j.arrived = j.w.now
	} else {
		j.w.after(restPoll, j.watch)
	}
}

func (c *city) busiest() *node {
	return slices.MaxFunc(c.nodes, func(a, b *node) int { return cmp.Compare(len(a.guests), len(b.guests)) })
}
