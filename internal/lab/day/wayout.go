package day

import (
	"math"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/lab/scenario"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// A search for prices takes so many rounds, in which its step falls from the first to the last.
const priceRounds, firstPriceStep, lastPriceStep = 2000, 0.01, 0.0001

// A stay is the time for which a desktop must be at an office, and all that must have left there for it to be home in time.
type stay struct {
	from, by time.Duration
	worked   []scenario.Span // in which it changes
	stocks   []stock
}

// A stock is bytes that a standby comes to lack at random, from some time on.
type stock struct {
	from            time.Duration
	bytes           float64
	lacking         float64 // the share of them, at first
	spoilt, excused float64 // how often each second a byte comes to be lacking, and ceases to be without being sent
}

// A chain is a stock in a row of slots. It has the chances of its two changes in each.
type chain struct {
	first           int
	bytes, lacking  float64
	spoilt, excused []float64
}

// leastLateOut returns how many of one day's stays must miss, for a policy that cannot tell which page will be written next.
//
// Give the link a price in each slot of time. A desktop then either misses, for one trip, or pays the least that brings it home.
// Their sum, less the price of all that the link can carry, is a lower bound whatever the prices are, as in any Lagrangian relaxation.
// So the search for them need not be exact.
func (b *bounder) leastLateOut(office *site, stays []stay) (late float64) {
	edges := b.slotsOf(stays)
	room, prices, used := make([]float64, len(edges)-1), make([]float64, len(edges)-1), make([]float64, len(edges)-1)
	for i := range room {
		room[i] = b.capacity(office, false, edges[i], edges[i+1])
		prices[i] = 1 / max(room[i]*float64(b.due)/float64(edges[i+1]-edges[i]), 1e-9)
	}
	chains := make([][]chain, len(stays))
	for i := range stays {
		chains[i] = stays[i].chains(edges)
	}
	sends, sent := make([]bool, len(room)), make([]float64, len(room))
	for round := range priceRounds {
		var paid, worth float64
		clear(used)
		for _, desktop := range chains {
			var cost float64
			clear(sent)
			for i := range desktop {
				cost += desktop[i].cheapest(prices, sends, sent)
			}
			if paid += min(cost, 1); cost < 1 {
				for i, bytes := range sent {
					used[i] += bytes
				}
			}
		}
		step := firstPriceStep * math.Pow(lastPriceStep/firstPriceStep, float64(round)/priceRounds)
		for i := range prices {
			if worth += prices[i] * room[i]; room[i] > 0 {
				prices[i] *= math.Exp(min(step*(used[i]/room[i]-1), 1))
			}
		}
		if late = max(late, paid-worth); paid <= late || paid < 0.1 { // the link has room, and prices will only fall further
			break
		}
	}
	return late
}

// slotsOf cuts time wherever a stay is due, to the next few minutes, and coarsely elsewhere. What changes in a slot may be sent in it.
func (b *bounder) slotsOf(stays []stay) (edges []time.Duration) {
	fine, coarse := b.scale.Clock(5*policy.Minute), 6*b.scale.Clock(5*policy.Minute)
	for _, s := range stays {
		for at := s.from.Truncate(coarse); at < s.by; at += coarse {
			edges = append(edges, at)
		}
		edges = append(edges, (s.by + fine - 1).Truncate(fine))
	}
	slices.Sort(edges)
	return slices.Compact(edges)
}

func (s *stay) chains(edges []time.Duration) (chains []chain) {
	for _, stock := range s.stocks {
		next, _ := slices.BinarySearch(edges, stock.from+1)
		c := chain{first: next - 1, bytes: stock.bytes, lacking: stock.lacking}
		for i := c.first; edges[i] < s.by; i++ {
			seconds, rate := 0.0, max(stock.spoilt+stock.excused, 1e-18)
			for _, use := range s.worked {
				seconds += max(min(edges[i+1], use[1])-max(edges[i], use[0], stock.from), 0).Seconds()
			}
			mixed := -math.Expm1(-rate*seconds) / rate
			c.spoilt, c.excused = append(c.spoilt, mixed*stock.spoilt), append(c.excused, mixed*stock.excused)
		}
		chains = append(chains, c)
	}
	return chains
}

// cheapest returns the least that it costs to leave nothing lacking after the chain's last slot, and adds what that takes in each slot to sent.
func (c *chain) cheapest(prices []float64, sends []bool, sent []float64) float64 {
	held, lacking := 0.0, math.Inf(1) // what a byte will still cost
	for i := len(c.spoilt) - 1; i >= 0; i-- {
		now := prices[c.first+i] + held
		if sends[i] = now < lacking; sends[i] {
			lacking = now
		}
		held, lacking = held+c.spoilt[i]*(lacking-held), lacking-c.excused[i]*(lacking-held)
	}
	share := c.lacking
	for i := range c.spoilt {
		if share += (1-share)*c.spoilt[i] - share*c.excused[i]; sends[i] {
			sent[c.first+i], share = sent[c.first+i]+share*c.bytes, 0
		}
	}
	return c.bytes * (held + c.lacking*(lacking-held))
}
