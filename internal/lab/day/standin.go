package day

import (
	"cmp"
	"math"
	"time"

	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// A standIn is a desktop that changes as a scenario says.
type standIn struct {
	*desktop
	home       *site
	size       float64 // the factor for the profile's sizes
	screenKbit float64 // in place of the profile's, unless zero

	profile   workload.Profile
	steady    []int                   // the pools of the profile's behaviour, after those that all have
	recurring map[*scenario.Churn]int // the pool of each
}

func newStandIn(w *world, number int, d *scenario.Desktop, size, screenKbit float64) *standIn {
	s := &standIn{home: w.sites[d.Home], size: size, screenKbit: screenKbit, recurring: map[*scenario.Churn]int{}}
	s.profile = s.sized(d.Profile)
	s.desktop = w.addDesktop(number, s.home, s.profile.MemoryBytes(), s.firstVisit(), poolsOf(s.profile)[:overlayPool+1])
	s.state.scatters = true
	s.behave(d.Profile)
	return s
}

func (s *standIn) sized(p workload.Profile) workload.Profile {
	p.MemoryMiB, p.OverlayMiB, p.HotMiB = p.MemoryMiB*s.size, p.OverlayMiB*s.size, p.HotMiB*s.size
	return p
}

// firstVisit returns all of a desktop that has just booted.
func (s *standIn) firstVisit() bulk {
	return bulk{s.bootedMemory() + pagesOf(s.profile.OverlayMiB)*bytesOf(s.profile.OverlayMix), s.bootedMemory()}
}

func (s *standIn) bootedMemory() float64 {
	return pagesOf(s.profile.MemoryMiB) * bytesOf(s.profile.MemoryMix)
}

// behave changes the profile. What a copy lacked of each pool, it lacks the same share of.
func (s *standIn) behave(profile workload.Profile) {
	st := &s.state
	st.advance(s.world.now)
	s.profile = s.sized(profile)
	s.screen = int64(cmp.Or(s.screenKbit, profile.ScreenKbitS) * 1000 / 8)
	pools := poolsOf(s.profile)
	for i, p := range pools[:overlayPool+1] {
		st.replace(i, p)
	}
	for k, p := range pools[overlayPool+1:] {
		if k == len(s.steady) {
			s.steady = append(s.steady, st.add(p))
		}
		st.replace(s.steady[k], p)
	}
	for _, i := range s.steady[len(pools)-overlayPool-1:] {
		st.pools[i].replaced, st.pools[i].touched = 0, 0
	}
}

// churn rewrites a share of the pages and blocks, at once or from now on.
func (s *standIn) churn(c *scenario.Churn, recurEvery time.Duration) {
	st, until := &s.state, s.world.now.Add(c.Over)
	st.advance(s.world.now)
	var recurs float64
	for i, percent := range [...]float64{memoryPool: c.MemoryPercent, overlayPool: c.OverlayPercent} {
		p, share := &st.pools[i], percent/100*(1-c.RecurringPercent/100)
		switch recurs += p.size * percent / 100 * c.RecurringPercent / 100; {
		case share == 0:
		case c.Over == 0:
			st.change(i, share, share, 0)
		case p.until == until: // another entry of the same phase
			p.spread -= math.Log1p(-min(share, 0.999)) / c.Over.Seconds()
		default:
			p.spread, p.until = -math.Log1p(-min(share, 0.999))/c.Over.Seconds(), until
		}
	}
	s.whole.bytes += (st.pools[memoryPool].size - (s.whole.bytes - s.firstVisit().bytes + s.bootedMemory())) * c.MemoryPercent / 100
	if recurs == 0 {
		return
	}
	if _, known := s.recurring[c]; !known {
		s.recurring[c] = st.add(pool{size: recurs, perPage: st.pools[memoryPool].perPage, spread: 1 / recurEvery.Seconds(), whole: true, born: recurs / c.Over.Seconds()})
	}
	st.pools[s.recurring[c]].until = until
}

// renew makes a desktop that is at home one that has never been anywhere else.
func (s *standIn) renew() {
	if s.site == s.home && s.pending == nil {
		s.routine, s.whole = policy.Routine{Site: s.home.name}, s.firstVisit()
		if c := s.cover; c != nil {
			for _, old := range c.senders {
				old.stop()
			}
			s.protect(c.name)
		}
		s.rehost()
		s.state.copies = nil
	}
}

// handOver gives the desktop to another node of its site, which knows nothing of how it changes.
func (s *standIn) handOver() {
	s.rehost()
	s.state.advance(s.world.now)
	s.state.forget()
	s.watched = s.world.now
}

// reboot gives the desktop new memory, on another node.
func (s *standIn) reboot() {
	s.handOver()
	for _, r := range s.state.copies {
		r.still, r.boot = r.still+s.bootedMemory(), r.boot+s.bootedMemory()
	}
}
