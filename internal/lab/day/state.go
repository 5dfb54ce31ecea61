package day

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// A pool's pages are told apart by how many scans have seen them change: none, one, and so on, with all the rest in the last level.
// The same levels follow again, for the pages that have been sent whole since they first changed.
const levels, histories = 5, 2 * 5

type byHistory [histories]float64 // bytes

// A pool is pages that change alike, each at random. Its size is what they take on the link when all are lacking.
type pool struct {
	size, perPage float64 // bytes

	disk bool // and not memory

	// whole says that a page which has changed is sent whole, and not as a small difference. If so, alike is another pool of the same pages, or zero.
	whole bool
	alike int

	// How often each second a byte is replaced, so that a copy of it is of no more use, and a page changes without that.
	replaced, touched float64

	// spread replaces more, until a time. If born is set, so many bytes a second are written for the first time, and only those go on being replaced.
	spread, born float64
	until        clock.Time

	bytes   byHistory
	changes float64 // that scans have seen, on average

	lastReplaced, lastTouched poisson
}

// A poisson remembers its last answer, since most scans come at even gaps.
type poisson struct{ mean, any float64 }

// chance returns that of at least one event, if so many are expected.
func (p *poisson) chance(mean float64) float64 {
	if mean != p.mean {
		*p = poisson{mean, -math.Expm1(-mean)}
	}
	return p.any
}

// A state is a desktop's memory and disk, and what each site's copy holds of them.
type state struct {
	pools  []pool
	copies []*replica
	at     clock.Time // up to which it has changed
	still  bool       // it does not change for now

	// overwrites says that a page of the memoryPool that is replaced takes with it all else that a copy lacked of that page.
	// That is a few percent in a day, which phases leave out, and half of what a copy lacks after some weeks.
	overwrites bool

	// scatters says that the touchPool has a stand-in's small writes.
	scatters bool
}

// A replica is what one site holds.
type replica struct {
	site    *site
	held    bool        // something has reached it
	unknown bool        // to the host, which must first ask what that is
	still   float64     // bytes that it lacks of what does not change, such as all of a first visit
	holds   []byHistory // of each pool

	// Parts of still: memory that has never been copied, and what a boot and a patch brought.
	memory, boot, patch float64
}

func (s *state) add(p pool) int {
	p.bytes = byHistory{p.size}
	s.pools = append(s.pools, p)
	for _, r := range s.copies {
		r.holds = append(r.holds, p.bytes)
	}
	return len(s.pools) - 1
}

// advance changes the state as the time since the last scan has. However often a page has changed, a scan sees one change.
func (s *state) advance(now clock.Time) {
	elapsed := now.Sub(s.at).Seconds()
	if elapsed <= 0 || s.still {
		s.at = max(s.at, now)
		return
	}
	for i := range s.pools {
		p := &s.pools[i]
		var spread float64
		if p.until > s.at {
			spread = min(now, p.until).Sub(s.at).Seconds()
		}
		replaced := p.lastReplaced.chance(p.replaced*elapsed + p.spread*spread)
		first := replaced
		if p.born > 0 && p.bytes[0] > 0 {
			first = min(p.born*spread/p.bytes[0], 1)
		}
		if replaced > 0 || first > 0 || p.touched > 0 {
			s.change(i, first, replaced, p.lastTouched.chance(p.touched*elapsed))
		}
		if i == memoryPool && s.overwrites {
			s.overwrite(replaced)
		}
	}
	s.at = now
}

// change replaces a share of a pool's bytes, and touches a share of its pages. The share replaced may differ for those that have yet to change.
func (s *state) change(i int, first, replaced, touched float64) {
	p, changed := &s.pools[i], 1-(1-replaced)*(1-touched)
	p.bytes.rise(1, 1-(1-first)*(1-touched), 1, changed)
	p.changes += changed
	for _, r := range s.copies {
		r.holds[i].rise(1-first, touched, 1-replaced, touched)
	}
}

// overwrite lets copies off a share of the small writes and the bulk memory that they lack.
func (s *state) overwrite(share float64) {
	for _, r := range s.copies {
		r.still, r.memory, r.boot = r.still-(r.memory+r.boot)*share, r.memory*(1-share), r.boot*(1-share)
		for k, bytes := range &s.pools[touchPool].bytes {
			r.holds[touchPool][k] += (bytes - r.holds[touchPool][k]) * share
		}
	}
}

// speck keeps a level that is emptying out of the subnormal numbers, which are slow.
const speck = 1e-20

// rise keeps a share of the bytes, and moves a share of those up a level. The first two are for pages that have yet to change.
// It is written out for five levels, since every scan calls it for each pool and copy.
func (b *byHistory) rise(firstKept, first, kept, rest float64) {
	up, stay := kept*rest, kept*(1-rest)
	b[4], b[9] = b[4]*kept+b[3]*up, b[9]*kept+b[8]*up
	b[3], b[8] = b[3]*stay+b[2]*up, b[8]*stay+b[7]*up
	b[2], b[7] = b[2]*stay+b[1]*up, b[7]*stay+b[6]*up
	b[1], b[6] = b[1]*stay+b[0]*firstKept*first, b[6]*stay+speck
	b[0] = b[0]*firstKept*(1-first) + speck
}

func (b *byHistory) shift(from, to int, bytes float64) { b[from], b[to] = b[from]-bytes, b[to]+bytes }

// rewrite takes a share of the pages that have not been sent whole to have changed, and to have been sent so.
func (b *byHistory) rewrite(share float64) {
	for k := range levels {
		b.shift(k, levels+min(k+1, levels-1), b[k]*share)
	}
}

func (b *byHistory) sum() float64    { return sum(b[:]) }
func (b *byHistory) unsent() float64 { return sum(b[:levels]) }

func sum(amounts []float64) (bytes float64) {
	for _, n := range amounts {
		bytes += n
	}
	return bytes
}

// forget starts the count of changes again, as a new host does.
func (s *state) forget() {
	for i := range s.pools {
		p := &s.pools[i]
		p.bytes, p.changes = byHistory{p.size}, 0
		for _, r := range s.copies {
			r.holds[i] = byHistory{r.holds[i].sum()}
		}
	}
}

// loseBases follows a move. The new host has never seen what the copies at third sites hold, so it
// cannot send them small differences: each page that has been touched since goes whole, of a memory that takes so many bytes.
func (s *state) loseBases(memory float64) {
	if !s.scatters {
		return
	}
	p := &s.pools[touchPool]
	for _, r := range s.copies {
		small := p.lack(&r.holds[touchPool], everyHistory)
		whole := small + positive(memory-r.memory-r.boot)*-math.Expm1(-small/p.perPage*page.Size/p.size)
		r.still, r.memory, r.holds[touchPool], r.unknown = r.still+whole, r.memory+whole, p.bytes, r.held
	}
}

// discardMemory leaves no copy lacking any of it.
func (s *state) discardMemory() {
	for _, r := range s.copies {
		r.still, r.memory, r.boot = max(r.still-r.memory-r.boot, 0), 0, 0
		for i := range s.pools {
			if !s.pools[i].disk {
				r.holds[i] = s.pools[i].bytes
			}
		}
	}
}

// scattered returns what a policy.Heat would make of the memory, if a repeat counts for so much.
func (s *state) scattered(faded float64) float64 {
	changes := s.pools[memoryPool].changes
	mean := (changes + math.Expm1(-changes)) * faded
	return policy.Scattered(positive(0.82*mean - 0.08)) // which is fitted to the mean without the hottest pages
}

// A bulk is bytes that do not change.
type bulk struct{ bytes, memory float64 } // the second is a part of the first

// copyAt returns a site's copy. If there is none, it makes one that lacks a bulk, and is up to date with the rest.
func (s *state) copyAt(at *site, whole bulk) *replica {
	for _, r := range s.copies {
		if r.site == at {
			return r
		}
	}
	r := &replica{site: at, held: whole.bytes == 0, still: whole.bytes, memory: whole.memory}
	for _, p := range s.pools {
		r.holds = append(r.holds, p.bytes)
	}
	s.copies = append(s.copies, r)
	return r
}

func (s *state) heldAt(at *site) bool {
	return slices.ContainsFunc(s.copies, func(r *replica) bool { return r.site == at && r.held })
}

// gap returns the mean time between two changes of a page.
func (p *pool) gap() time.Duration {
	return time.Duration(min(1/(p.replaced+p.touched), 1e9) * float64(time.Second))
}

// A choice says which of each pool's histories to send, a bit for each.
type choice []uint16

const everyHistory = 1<<histories - 1

// lack returns the bytes and pages of a choice that a copy lacks, or with a nil choice all.
func (s *state) lack(r *replica, c choice) (bytes, pages float64) {
	bytes, pages = r.still, r.still/textBytes
	for i := range s.pools {
		p := &s.pools[i]
		lacking := p.lack(&r.holds[i], c.of(i))
		bytes, pages = bytes+lacking, pages+lacking/p.perPage
	}
	return bytes, pages
}

// lack returns the bytes of some histories that are not held.
func (p *pool) lack(held *byHistory, chosen uint16) (bytes float64) {
	for ; chosen != 0; chosen &= chosen - 1 {
		k := bits.TrailingZeros16(chosen)
		bytes += positive(p.bytes[k] - held[k])
	}
	return bytes
}

// positive is quicker than max, which minds NaNs and the sign of zero.
func positive(x float64) float64 {
	if x > 0 {
		return x
	}
	return 0
}

func (c choice) of(pool int) uint16 {
	switch {
	case c == nil:
		return everyHistory
	case pool < len(c):
		return c[pool]
	}
	return 0
}

// deliver gives a copy so many bytes of a choice, evenly.
func (s *state) deliver(r *replica, c choice, bytes float64) {
	lacking, _ := s.lack(r, c)
	if lacking <= 0 {
		return
	}
	share := min(bytes/lacking, 1)
	r.held = true
	for _, bytes := range [...]*float64{&r.still, &r.memory, &r.boot, &r.patch} {
		*bytes *= 1 - share
	}
	for i := range s.pools {
		if chosen := c.of(i); chosen != 0 {
			s.deliverPool(r, chosen, i, share)
		}
	}
}

// diskLack returns the bytes of the disk that a copy lacks.
func (s *state) diskLack(r *replica) float64 {
	bytes := r.stillDisk()
	for i := range s.pools {
		if p := &s.pools[i]; p.disk {
			bytes += p.lack(&r.holds[i], everyHistory)
		}
	}
	return bytes
}

func (r *replica) stillDisk() float64 { return positive(r.still - r.memory - r.boot) }

// deliverDisk gives a copy so many bytes of the disk, evenly.
func (s *state) deliverDisk(r *replica, bytes float64) {
	share := min(bytes/max(s.diskLack(r), 1), 1)
	r.held, r.still, r.patch = true, r.still-r.stillDisk()*share, r.patch*(1-share)
	for i := range s.pools {
		if s.pools[i].disk {
			s.deliverPool(r, everyHistory, i, share)
		}
	}
}

// deliverPool gives a copy a share of what it lacks of one pool's choice, and notes which pages that sends whole.
func (s *state) deliverPool(r *replica, chosen uint16, i int, share float64) {
	p, held := &s.pools[i], &r.holds[i]
	unsent, rewritten := p.bytes.unsent(), 0.0
	for k := histories - 1; k >= 0; k-- {
		if chosen>>k&1 == 0 {
			continue
		}
		sent := share * positive(p.bytes[k]-held[k])
		if held[k] += sent; p.whole && k > 0 && k < levels {
			p.bytes.shift(k, levels+k, sent)
			held.shift(k, levels+k, sent)
			rewritten += sent
		}
	}
	if p.alike != 0 && rewritten > 0 {
		s.pools[p.alike].bytes.rewrite(rewritten / unsent)
		for _, other := range s.copies {
			other.holds[p.alike].rewrite(rewritten / unsent)
		}
	}
}

// replace gives a pool another size and other rates.
func (s *state) replace(i int, next pool) {
	p := &s.pools[i]
	for k := range histories {
		p.bytes[k] *= next.size / p.size
		for _, r := range s.copies {
			r.holds[i][k] *= next.size / p.size
		}
	}
	p.size, p.perPage, p.replaced, p.touched, p.whole, p.disk = next.size, next.perPage, next.replaced, next.touched, next.whole, next.disk
}
