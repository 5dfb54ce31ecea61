package forecast

import (
	"context"
	"math"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/day"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// Goal is the share on time, in percent, for which a link's rate is sought.
const Goal = 97

const (
	// ampleMbit is the rate of a link that holds nothing up.
	ampleMbit = 100_000

	// The search for a rate begins with this factor, and ends when it is within precision.
	firstFactor, precision = 1.5, 1.08

	// The rate that is found only just suffices while all other links are ample, so the one that is named has this much slack.
	slack = 1.05
)

// findRates fills in what each site that misses the goal needs.
func (p plan) findRates(ctx context.Context, sites []*apiv1.SiteForecast) error {
	searches, ctx := errgroup.WithContext(ctx)
	searches.SetLimit(runtime.GOMAXPROCS(0))
	for _, s := range sites {
		if s.OnTimePercent == nil || s.GetOnTimePercent() >= Goal {
			continue
		}
		searches.Go(func() (err error) {
			site := cluster.Site(s.GetSite())
			alone := p.crossing(site)
			s.NeededMbit, err = leastRate(s.GetMbit(), func(mbit float64) (bool, error) { return alone.meetsGoal(ctx, site, mbit) })
			if s.GetNeededMbit() > s.GetMbit() {
				s.NeededMbit = math.Ceil(s.GetNeededMbit() * slack)
			}
			return err
		})
	}
	return searches.Wait()
}

// leastRate returns about the least rate, from the given one up, that is enough. It returns zero if none is.
func leastRate(mbit float64, enough func(float64) (bool, error)) (float64, error) {
	low, high := mbit, mbit
	for factor := firstFactor; ; factor *= factor {
		if ok, err := enough(high); ok {
			break
		} else if err != nil || high >= ampleMbit {
			return 0, err
		}
		low, high = high, min(math.Ceil(high*factor), ampleMbit)
	}
	for high > low*precision && high-low > 1 {
		middle := min(math.Ceil(math.Sqrt(low*high)), high-1)
		switch ok, err := enough(middle); {
		case err != nil:
			return 0, err
		case ok:
			high = middle
		default:
			low = middle
		}
	}
	return high, nil
}

// supposing returns a link with another rate. Of unequal directions, the faster is never lowered.
func supposing(link policy.Uplink, mbit float64) policy.Uplink {
	rate, out, in := int64(mbit*policy.Mbit), link.Rate, link.Inwards().Rate
	switch link.Rate, link.DownRate = rate, rate; {
	case out > in:
		link.Rate = max(rate, out)
	case in > out:
		link.DownRate = max(rate, in)
	}
	return link
}

// crossing returns the plan with only the groups that use a site's link.
func (p plan) crossing(site cluster.Site) plan {
	p.groups = slices.DeleteFunc(slices.Clone(p.groups), func(g group) bool {
		c := g.typical()
		return c.Routine.Site != site && !slices.ContainsFunc(c.Legs, func(leg day.Leg) bool { return leg.To == site })
	})
	return p
}

// meetsGoal plays the plan with one site's link at a rate, and all others ample. So a site is not told to mend another's link.
func (p plan) meetsGoal(ctx context.Context, site cluster.Site, mbit float64) (bool, error) {
	sites := map[cluster.Site]day.Site{}
	for name, s := range p.cluster.Sites {
		if name == site {
			s.Uplink = supposing(s.Uplink, mbit)
		} else {
			s.Uplink = supposing(s.Uplink, ampleMbit)
		}
		sites[name] = s
	}
	p.cluster.Sites = sites
	result, err := p.play(ctx)
	if err != nil {
		return false, err
	}
	var moves, onTime int
	for i, g := range p.groups {
		c := g.typical()
		for n, leg := range c.Legs {
			if c.from(n) != site && leg.To != site {
				continue
			}
			if moves += len(g); p.onTime(result.Outcomes[i][n]) {
				onTime += len(g)
			}
		}
	}
	return 100*onTime >= Goal*moves, nil
}
