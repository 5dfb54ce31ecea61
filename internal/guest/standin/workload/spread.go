package workload

import (
	"math/rand/v2"
	"slices"
	"time"
)

// MaxSpreads is how many a desktop can have under way. Their state must fit in its page.
const MaxSpreads = 8

// A Spread is churn that a desktop writes evenly over a span of its running time, beside its steady work.
type Spread struct {
	ID             uint64  // higher than that of any earlier spread of the desktop
	MemoryPercent  float64 // as in a Job
	OverlayPercent float64
	Over           time.Duration
	Passed         time.Duration // of Over, before the desktop heard of it; the writes of that time are left out

	// Rate says that it stands for a rate of churn, and ends any earlier one that does. So a desktop that has slept does not make up for that time.
	Rate bool `cbor:",omitempty"`

	// RecurringPercent of the pages and blocks written so far are written again
	// until Over has passed, each at random and on average once in RecurEvery.
	RecurringPercent float64
	RecurEvery       time.Duration
}

// A spreading is a spread under way. Its Passed advances.
type spreading struct {
	Spread
	Pages, Slots pacedPass
}

// A pacedPass is a pass whose items fall due one by one.
type pacedPass struct {
	Pass  pass
	Due   int     // of Pass.Count, written or not
	Again float64 // recurring writes that are due
}

// Spread starts each of the spreads that has not been started before, once the desktop is Ready.
func (w *Workload) Spread(spreads []Spread) {
	for _, s := range spreads {
		if s.ID <= w.s.SpreadID || len(w.s.Spreads) == MaxSpreads || !w.Ready() {
			continue
		}
		if s.Rate {
			w.endRates()
		}
		next := &spreading{Spread: s}
		next.Pages.Pass, next.Slots.Pass = w.newPasses(s.MemoryPercent, s.OverlayPercent)
		next.advance(0)
		next.Pages.Pass.Done, next.Slots.Pass.Done = next.Pages.Due, next.Slots.Due
		w.s.SpreadID, w.s.Spreads = s.ID, append(w.s.Spreads, next)
	}
}

// endRates leaves those spreads only the writes that are due.
func (w *Workload) endRates() {
	for _, s := range w.s.Spreads {
		if s.Rate {
			s.Passed, s.Pages.Pass.Count, s.Slots.Pass.Count = s.Over, s.Pages.Due, s.Slots.Due
		}
	}
}

func (w *Workload) scheduleSpreads(elapsed time.Duration) {
	w.s.Spreads = slices.DeleteFunc(w.s.Spreads, func(s *spreading) bool {
		s.advance(elapsed)
		return s.Passed == s.Over && s.Pages.Pass.left() == 0 && s.Slots.Pass.left() == 0
	})
}

func (s *spreading) advance(elapsed time.Duration) {
	elapsed = min(elapsed, s.Over-s.Passed)
	s.Passed += elapsed
	for _, p := range []*pacedPass{&s.Pages, &s.Slots} {
		p.Due = int(float64(p.Pass.Count) * (float64(s.Passed) / float64(s.Over)))
		if n := float64(s.recurring(p)); n > 0 {
			p.Again = min(p.Again+n*float64(elapsed)/float64(s.RecurEvery), n+1)
		}
	}
}

// recurring returns how many of the items that have been written recur.
func (s *spreading) recurring(p *pacedPass) int {
	return int(float64(p.Pass.Done) * s.RecurringPercent / 100)
}

// recur draws an item to write again. Those that recur lie evenly among the items, in the order of their first writes.
func (s *spreading) recur(p *pacedPass, source *rand.PCG) int {
	p.Again--
	nth := int(float64(below(source, s.recurring(p))) * 100 / s.RecurringPercent)
	return shuffle(p.Pass.Key, min(nth, p.Pass.Of-1), p.Pass.Of)
}

// spreadPage writes a page that a spread has due, and reports whether there was one.
func (w *Workload) spreadPage() bool {
	for _, s := range w.s.Spreads {
		switch p := &s.Pages; {
		case p.Pass.Done < p.Due:
			w.rewrite(firstPage + p.Pass.ahead(0))
			p.Pass.Done++
			return true
		case p.Again >= 1:
			w.rewrite(firstPage + s.recur(p, &w.s.Memory.Source))
			return true
		}
	}
	return false
}

// spreadBlocks returns writes that a spread has due, or nil.
func (w *Workload) spreadBlocks() *Batch {
	for _, s := range w.s.Spreads {
		switch p := &s.Slots; {
		case p.Pass.Done < p.Due:
			return w.rewriteSlots(&p.Pass, p.Due-p.Pass.Done)
		case p.Again >= 1:
			slot := firstSlot + s.recur(p, &w.s.Disk.Source)
			return &Batch{Requests: []Request{w.overwrite(w.s.Disk.Layout.run(slot, slot+1))}}
		}
	}
	return nil
}

// fits reports whether a spread that was read from memory stays inside this many pages and slots.
func (s *spreading) fits(pages, slots int) bool {
	within := func(p *pacedPass, n int) bool {
		return p.Pass.within(n) && p.Due <= p.Pass.Count && (p.Again < 1 || s.recurring(p) > 0)
	}
	return s != nil && s.Over > 0 && s.Passed >= 0 && s.Passed <= s.Over && within(&s.Pages, pages) && within(&s.Slots, slots)
}
