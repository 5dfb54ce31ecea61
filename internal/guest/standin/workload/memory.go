package workload

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

const (
	// pagesPerStep bounds a Step, and so how long a pause waits for one.
	pagesPerStep = 32

	// maxBacklog is how far behind its schedule a starved desktop may fall and still catch up.
	maxBacklog = 2 * maxInterval
)

type memoryState struct {
	Source  rand.PCG
	HotKey  uint64        // scatters the hot set
	Filled  int           // pages, until the boot has filled them all
	Age     time.Duration // time run since then
	Burst   time.Duration // the Age at which the current or next burst starts
	Owed    float64       // the part of a touch that has fallen due
	Backlog int           // touches due
	Lent    int           `cbor:",omitempty"` // pages at the end, which belong to services
}

// Step does a few pages' worth of the memory work that is due, and reports whether there may be more.
// After an error, which only a tape can cause, the desktop cannot go on.
func (w *Workload) Step() (more bool, err error) {
	m, t, r := &w.s.Memory, w.s.Task, &w.s.Replay
	for done := range pagesPerStep {
		switch {
		case r.Played < r.Due:
			if err := w.play(); err != nil {
				return false, err
			}
		case m.Filled < w.pages:
			w.s.Palette.draw(w.writable(m.Filled), &w.s.Profile.MemoryMix, &m.Source)
			m.Filled++
		case t != nil && t.Pages.left() > 0 && (m.Backlog == 0 || done%2 == 1):
			w.rewrite(firstPage + t.Pages.ahead(0))
			t.Pages.Done++
		case (m.Backlog == 0 || done%2 == 1) && w.spreadPage():
		case m.Backlog > 0:
			w.touch()
			m.Backlog--
			w.s.Counters.Done++
		default:
			return false, nil
		}
	}
	return true, nil
}

func (w *Workload) touch() {
	p, source := &w.s.Profile, &w.s.Memory.Source
	n := firstPage + w.pickPage()
	if chance(source, p.RewritePercent) {
		w.rewrite(n)
		return
	}
	size := min(whole(source, p.TouchBytes), page.Size)
	fillRandom(w.writable(n)[below(source, page.Size-size+1):][:size], source)
}

// pickPage returns the index, among the pages that take work, of the next one to touch.
func (w *Workload) pickPage() int {
	p, m, n := &w.s.Profile, &w.s.Memory, w.pages-firstPage
	if w.hot.n == 0 || !chance(&m.Source, p.HotPercent) {
		return below(&m.Source, n)
	}
	rank := w.hot.draw(&m.Source)
	if p.HotDrift > 0 {
		// Each rank moves on by the size of the set once in a period, at a time of its own.
		moves := float64(m.Age)/float64(p.HotDrift) + float64(rank)/float64(w.hot.n)
		rank += int(uint64(math.Mod(moves, float64(n))) * uint64(w.hot.n) % uint64(n))
	}
	return shuffle(m.HotKey, rank%n, n)
}

func (w *Workload) rewrite(n int) {
	if p := w.writable(n); !w.s.Palette.draw(p, &w.s.Profile.RewriteMix, &w.s.Memory.Source) {
		clear(p)
	}
}

// writable returns the page that takes the work meant for page n, which is another if n has been lent.
func (w *Workload) writable(n int) []byte {
	if n >= w.Pages() {
		n = firstPage + n%(w.Pages()-firstPage)
	}
	w.memory.BeforeWrite(page.Number(n))
	return w.memory.Bytes[n*page.Size:][:page.Size]
}

func (w *Workload) sizeHotSet() {
	w.hot = newZipf(w.s.Profile.Zipf, min(pages(w.s.Profile.HotMiB), w.pages-firstPage))
}

func (w *Workload) scheduleTouches(elapsed time.Duration) {
	m, burst := &w.s.Memory, w.s.Profile.Burst
	if !w.filled() {
		return
	}
	if w.replaying() {
		w.scheduleRecords(elapsed)
		return
	}
	rate := w.touchRate()
	due, part := math.Modf(m.Owed + rate*elapsed.Seconds())
	m.Owed = part
	w.s.Counters.Scheduled += uint64(due)
	m.Backlog = min(m.Backlog+int(due), max(m.Backlog, int(rate*maxBacklog.Seconds())+1))
	m.Age += elapsed
	if burst.Every > 0 && m.Age-m.Burst >= time.Duration(burst.Length) {
		w.planBurst()
	}
}

// touchRate returns the touches a second that are due now.
func (w *Workload) touchRate() float64 {
	if w.replaying() {
		return 0
	}
	p := &w.s.Profile
	rate := p.DirtyMiBS * mib / page.Size
	if p.Burst.Every > 0 && w.s.Memory.Age >= w.s.Memory.Burst {
		rate *= p.Burst.Factor
	}
	return rate
}

// planBurst draws the lull before the next burst.
func (w *Workload) planBurst() {
	m, burst := &w.s.Memory, w.s.Profile.Burst
	lull := -math.Log1p(-uniform(&m.Source)) * float64(burst.Every-burst.Length)
	m.Burst = m.Age + time.Duration(min(max(lull, 0), math.MaxInt64/2))
}
