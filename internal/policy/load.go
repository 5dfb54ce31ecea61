package policy

import (
	"math"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A Load is what one direction of an uplink has carried in the last moments, in bytes a second.
type Load struct {
	Capacity int64
	Classes  [classes]int64
	From     map[cluster.Site]int64 // by the sender's site

	// The moves that have something to send, and how many bytes that is.
	Moves   int
	Backlog int64
}

type traffic struct {
	class Class
	from  cluster.Site
}

// An average is a rate in which bytes count for less as they age.
type average struct {
	rate float64
	at   clock.Time
}

func (a average) now(now clock.Time) float64 {
	return a.rate * math.Exp(-now.Sub(a.at).Seconds()/loadOver.Seconds())
}

func (s *Schedule) count(now clock.Time, t traffic, bytes int64) {
	if s.carried == nil {
		s.carried = map[traffic]average{}
	}
	s.carried[t] = average{s.carried[t].now(now) + float64(bytes)/loadOver.Seconds(), now}
}

// Load counts what streams have written, and what is set aside for users. It leaves out the datagrams that end a move.
func (s *Schedule) Load(now clock.Time, uplink Uplink) Load {
	load := Load{Capacity: uplink.Goodput(), From: map[cluster.Site]int64{}}
	if len(s.flows) > 0 && s.capacity.found > 0 { // an idle schedule does not bring it up to date
		load.Capacity = s.capacity.found
	}
	add := func(t traffic, rate int64) {
		if rate >= leastLoad {
			load.Classes[t.class] += rate
			load.From[t.from] += rate
		}
	}
	for t, a := range s.carried {
		add(t, int64(a.now(now)))
	}
	for _, e := range s.waiting {
		if e.Class == MoveClass {
			load.Moves, load.Backlog = load.Moves+1, load.Backlog+e.Bytes
		}
		if e.Class == UserClass {
			add(traffic{UserClass, e.Flow.Node.Site()}, min(e.grant.Rate, e.Floor))
		}
	}
	return load
}
