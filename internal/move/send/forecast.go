package send

import (
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/net/uplink"
	"github.com/driftdesk/driftdesk/internal/net/wan"
)

const (
	// The work in a freeze besides the link's: pausing and syncing, and for each page, hashing and coding at both ends.
	fixedWork = 10 * time.Millisecond
	pageWork  = 10 * time.Microsecond

	// budget is how soon after a pause READY must be forecast. The rest of its deadline is slack.
	budget = handoff.ReadyDeadline - 40*time.Millisecond

	// A lull is a moment at which the freeze would be at most this much over its least.
	lullBar = 15 * time.Millisecond

	// slight is work that another sprint would not be worth its parity to halve.
	slight = 3 * time.Millisecond

	// A transfer is hopeless once this many rounds, and this long with the link, have not brought what is left down by a tenth.
	patienceRounds = 3
	patience       = 20 * time.Second
)

// An outlook is how things stand when a round has been planned.
type outlook struct {
	at     time.Time
	pages  int
	bytes  int64 // on the link
	timed  bool  // the round trip is a sprint's, and nothing on the stream is still to be applied
	loaded bool
	socket wan.Stats
	link   uplink.Status
	busy   time.Duration // what the last sprint really took to scan and encode, which is more on a crowded machine
}

// served reports whether the move has the link: most of it, or all that it asks for as the first in line.
func (o outlook) served() bool {
	return o.link.Rate > o.link.Capacity/2 || o.link.Rate > 0 && o.link.Place == 0
}

// roomy reports whether a move has enough of the link, for what it lacks, to begin with a sprint, which is not paced to its grant.
func (o outlook) roomy() bool { return o.pages == 0 || o.link.Rate > o.link.Capacity/3 }

// A forecast says whether a move converges, and what its freeze would be.
type forecast struct {
	outlook
	dirtyRate int64         // on the link
	devices   time.Duration // to save an emulator's, and then to restore them

	least   int64 // bytes, at the last real progress
	stalled time.Duration
	rounds  int
}

// drained reports whether rounds in a narrow lane have done what they can. A large sprint from
// there would overrun the link, lose more than its parity repairs, and be sent again.
func (f *forecast) drained() bool {
	return onLink(f.bytes, f.link.Rate) <= f.socket.MinRTT || f.rounds > 0
}

// observe takes the next outlook. All that the last one planned has been sent.
func (f *forecast) observe(o outlook) {
	took := o.at.Sub(f.at)
	if !f.at.IsZero() && took > 0 {
		f.dirtyRate = int64(float64(o.bytes) / took.Seconds())
		if f.rounds++; o.loaded && o.served() && f.served() {
			f.stalled += min(took, 2*(onLink(f.bytes, o.link.Capacity)+o.socket.RTT)) // any more was the receiver's, or a fault's
		}
	}
	if f.outlook = o; f.least == 0 || max(o.bytes, 1) < f.least-f.least/10 {
		f.least, f.stalled, f.rounds = max(o.bytes, 1), 0, 0
	}
}

// short reports whether the round would take the link so little time that encoding it is what counts.
func (f *forecast) short() bool { return f.link.Known && onLink(f.bytes, f.link.Capacity) < batchTime }

// brief reports whether the round takes less than a round trip, so that the next could not be much smaller.
func (f *forecast) brief() bool {
	return f.short() || f.link.Known && onLink(f.bytes, f.link.Capacity) < f.socket.MinRTT
}

// floor is the rate that keeps up with the desktop.
func (f *forecast) floor() int64 { return min(f.dirtyRate+f.dirtyRate/4, f.link.Capacity/2) }

// queue is how much longer than its least the round trip has been of late.
func (f *forecast) queue() time.Duration { return max(f.socket.RTT-f.socket.MinRTT, 0) }

// extra returns what a pause now would add to the least freeze that the path allows.
func (f *forecast) extra() time.Duration { return f.queue() + max(f.work(), f.busy) }

func (f *forecast) work() time.Duration {
	return onLink(f.bytes, f.link.Capacity) + time.Duration(f.pages)*pageWork
}

func (f *forecast) ready() time.Duration { return f.socket.MinRTT + fixedWork + f.devices + f.extra() }

// freeze is zero until the link's rate is known.
func (f *forecast) freeze() time.Duration {
	if !f.link.Known {
		return 0
	}
	return f.ready() + f.socket.MinRTT/2
}

// nearlyFits reports whether to open an attempt and sprint. That takes a round trip, in which more is sent.
// So large a sprint has many steps, and the link carries one while the next is encoded.
func (f *forecast) nearlyFits() bool {
	sprint := max(onLink(f.bytes, f.link.Capacity), time.Duration(f.pages)*pageWork)
	return f.loaded && f.link.Rate > 0 && f.socket.MinRTT+fixedWork < budget && fixedWork+f.queue()+sprint <= budget
}

// bar returns what a lull may add to the freeze. It rises quickly to what a busy link adds, and
// then slowly, which outlasts most overloads and yet lets a move with no lulls go ahead.
func bar(waited time.Duration) time.Duration {
	return min(lullBar+waited/8, 2*lullBar+waited/32)
}

// calm reports whether the path would allow a lull, having waited so long for one.
func (f *forecast) calm(waited time.Duration) bool { return f.timed && f.queue()+slight <= bar(waited) }

// lull reports whether a pause now would be short enough, having waited so long for a good moment.
func (f *forecast) lull(waited time.Duration) bool {
	return f.ready() <= budget && f.extra() <= bar(waited)
}

// spent reports whether sprints have done what they can, given the work of the one just before, or else zero.
func (f *forecast) spent(before time.Duration) bool {
	return f.work() <= slight || before > 0 && f.work() > before*3/4
}

// outpaced reports whether a desktop that changed so many bytes in so long leaves the link no room for parity.
// Sprints would then grow, although rounds on the stream may still shrink.
func (f *forecast) outpaced(changed int64, took time.Duration) bool {
	return took > 2*batchTime && onLink(changed, f.link.Capacity) > took*2/3
}

// hopeless refuses a transfer that has stopped converging.
func (f *forecast) hopeless() error {
	if f.rounds < patienceRounds || f.stalled < patience {
		return nil
	}
	return protocol.Refuse("it does not converge: the desktop changes %s/s after encoding and the link carries %s/s with a round trip of %v, "+
		"so the %s left would take %v from the pause to READY, and the most that leaves slack is %v",
		size(f.dirtyRate), size(f.link.Capacity), f.socket.MinRTT.Round(time.Millisecond), size(f.bytes), f.ready().Round(time.Millisecond), budget)
}

func size(bytes int64) string { return humanize.IBytes(uint64(max(bytes, 0))) }

// A tally counts what a round's batches have cost. It is safe for concurrent use.
type tally struct{ pages, bytes atomic.Int64 }

func (t *tally) add(pages, bytes int) {
	t.pages.Add(int64(pages))
	t.bytes.Add(int64(bytes))
}

func (t *tally) perPage() float64 { return float64(t.bytes.Load()) / float64(max(t.pages.Load(), 1)) }

func (t *tally) reset() {
	t.pages.Store(0)
	t.bytes.Store(0)
}
