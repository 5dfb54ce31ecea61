package shaper

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

// The core is the state that the ports share.
type core struct {
	epoch     time.Time // zero of every time in the package
	up, down  []sharedLane
	distances []atomic.Pointer[[]time.Duration] // nil unless the site is a roamer
	lateness  histogram
}

type sharedLane struct {
	mu   sync.Mutex
	lane lane
}

func (s *sharedLane) pass(now time.Duration, size int) (time.Duration, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.lane.pass(now, size)
}

func (s *sharedLane) set(link Conditions) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lane.link = link
}

func (s *sharedLane) bytes() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.lane.bytes
}

func newCore(links []Conditions, seed uint64) *core {
	c := &core{epoch: time.Now(), up: make([]sharedLane, len(links)), down: make([]sharedLane, len(links))}
	c.distances = make([]atomic.Pointer[[]time.Duration], len(links))
	seeds := rand.New(rand.NewPCG(seed, 0))
	for site, link := range links {
		for _, s := range []*sharedLane{&c.up[site], &c.down[site]} {
			s.lane = lane{link: link, random: rand.New(rand.NewPCG(seeds.Uint64(), seeds.Uint64()))}
		}
		c.down[site].lane.link = link.Down()
	}
	return c
}

func (c *core) now() time.Duration { return time.Since(c.epoch) }

func (c *core) set(links []Conditions) {
	for site, link := range links {
		c.up[site].set(link)
		c.down[site].set(link.Down())
	}
}

func (c *core) stats() Stats {
	s := Stats{Lateness: c.lateness.p99()}
	for site := range c.up {
		s.Traffic = append(s.Traffic, Traffic{Up: c.up[site].bytes(), Down: c.down[site].bytes()})
	}
	return s
}

const bucketWidth = 25 * time.Microsecond

// A histogram counts durations up to 100 ms. Its last bucket also holds all longer ones.
type histogram [100 * time.Millisecond / bucketWidth]atomic.Uint64

func (h *histogram) add(d time.Duration) { h[min(int(d/bucketWidth), len(h)-1)].Add(1) }

// p99 rounds up to a bucket's end. It is zero for an empty histogram.
func (h *histogram) p99() time.Duration {
	var total, above uint64
	for i := range h {
		total += h[i].Load()
	}
	for i := len(h) - 1; i >= 0; i-- {
		if above += h[i].Load(); above > total/100 {
			return time.Duration(i+1) * bucketWidth
		}
	}
	return 0
}
