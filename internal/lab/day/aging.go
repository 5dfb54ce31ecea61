package day

import (
	"cmp"
	"math"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// An agingStandIn lives for weeks. It churns by its use, is patched and rebooted, and grows dearer to copy as its memory fills.
type agingStandIn struct {
	*standIn
	churns     scenario.UseChurn
	factor     float64 // for those
	fullScreen int64   // while its user is connected
	aged       clock.Time

	inUse, waking bool // the second while it catches up after a sleep
}

func newAgingStandIn(w *world, number int, d *scenario.Desktop, size float64, o Options) *agingStandIn {
	s := &agingStandIn{standIn: newStandIn(w, number, d, size, o.ScreenKbitS), churns: d.Churn, factor: cmp.Or(o.Churn, 1), aged: w.now}
	s.fullScreen, s.state.overwrites = s.screen, true
	s.use(false)
	return s
}

// use says whether the user is connected from now on.
func (s *agingStandIn) use(connected bool) {
	s.age()
	churn, screen := s.churns.Idle, int64(0)
	if connected {
		churn, screen = s.churns.InUse, s.fullScreen
	}
	s.screen, s.inUse = screen, connected
	s.state.pools[memoryPool].spread, s.state.pools[overlayPool].spread = 0, 0
	if s.spread(churn, policy.Hour); s.waking {
		s.spread(s.churns.Waking, policy.DayTime(scenario.WakingFor))
	}
}

// spread adds the rates that rewrite some shares in a time.
func (s *agingStandIn) spread(shares scenario.HourlyChurn, over policy.DayTime) {
	for i, percent := range [...]float64{memoryPool: shares.MemoryPercent, overlayPool: shares.OverlayPercent} {
		p := &s.state.pools[i]
		p.spread, p.until = p.spread-math.Log1p(-min(percent*s.factor/100, 0.999))/s.world.scale.Clock(over).Seconds(), math.MaxInt64
	}
}

// age brings up to date what a first copy takes. A page costs what was last written over it, and the small writes that it has had since.
func (s *agingStandIn) age() {
	now, memory, touches := s.world.now, &s.state.pools[memoryPool], &s.state.pools[touchPool]
	if len(s.state.copies) > 0 {
		s.state.advance(now)
	} else {
		s.state.at = now // which is quicker, and nothing has watched it
	}
	pages, elapsed := memory.size/memory.perPage, now.Sub(s.aged).Seconds()
	rewrites, touched := memory.replaced+memory.spread, touches.replaced
	if rate := rewrites + touched; rate > 0 && !s.state.still {
		settled := pages * (rewrites*memory.perPage + touched*page.Size) / rate
		grown := (settled - s.whole.memory) * -math.Expm1(-rate*elapsed)
		s.whole = bulk{s.whole.bytes + grown, s.whole.memory + grown}
	}
	s.aged = now
}

// patch writes so much to new places on the disk. The desktop must be halted, or a round under way would count as sending it.
//
// The part that all desktops share goes as references, to a site that holds it as a layer by now, from one that does too.
func (s *agingStandIn) patch(p *scenario.Rollout, holds func(*site) bool) {
	cost := func(shared bool) float64 {
		perBlock := bytesOf(s.profile.OverlayMix)
		if private := p.PrivatePercent / 100; shared {
			perBlock = private*perBlock + (1-private)*referenceBytes
		}
		return pagesOf(p.MiB*s.size) * perBlock
	}
	everywhere := true
	for _, site := range s.world.sites {
		everywhere = everywhere && holds(site)
	}
	s.whole.bytes += cost(everywhere)
	for _, r := range s.state.copies {
		bytes := cost(holds(s.site) && holds(r.site))
		r.still, r.patch = r.still+bytes, r.patch+bytes
	}
}

// boot replaces the memory of a halted desktop. What copies lacked of the old is no longer needed.
func (s *agingStandIn) boot() {
	s.age()
	s.state.discardMemory()
	s.whole = bulk{s.whole.bytes - s.whole.memory + s.bootedMemory(), s.bootedMemory()}
	s.situation.Booted = s.world.wall()
	s.reboot()
}

// update writes a patch, and then reboots.
func (s *agingStandIn) update(p *scenario.Rollout, holds func(*site) bool) {
	wasStopped := s.stopped
	s.stopped = true
	s.aim()
	s.patch(p, holds)
	s.boot()
	s.stopped = wasStopped
	s.aim()
}
