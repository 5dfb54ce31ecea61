package policy

import (
	"cmp"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
)

// An Outlook is how things stand when a move's next round has been planned.
type Outlook struct {
	At     time.Time
	Pages  int   // that the receiver lacks
	Bytes  int64 // that those take on the link
	Loaded bool  // the receiver has the memory in a process, or needs none, and any rehearsal that must come first has ended
	Early  bool  // it has yet to be asked to load that, so the move is not waiting for it
	Path   Path
	Link   Status

	// Echo is the round trip of the latest sprint, or the wait for an answer that is later still.
	// Answered says that a sprint has been, so that nothing on the stream is still to be applied.
	Echo     time.Duration
	Answered bool

	// Busy is what the last sprint really took to scan and encode, which is more on a crowded machine.
	Busy time.Duration

	// Queued is the time, since the session began, for which the move has had no part of the link.
	Queued time.Duration

	// Scan is how long it took to find what has changed. Every pause has one.
	Scan time.Duration

	Checks Checks
}

// served reports whether the move has the link: most of it, or all that it asks for as the first in line.
func (o *Outlook) served() bool {
	return o.Link.Rate > o.Link.Capacity/2 || o.Link.Rate > 0 && o.Link.Place == 0
}

// roomy reports whether a move has enough of the link, for what it lacks, to begin with a sprint, which is not paced to its grant.
func (o *Outlook) roomy() bool { return o.Pages == 0 || o.Link.Rate > o.Link.Capacity/3 }

// A forecast says whether a move converges, and what its freeze would be.
type forecast struct {
	Outlook
	dirtyRate int64         // on the link
	devices   time.Duration // to save an emulator's, and then to restore them

	least   int64 // bytes, at the last real progress
	stalled time.Duration
	rounds  int

	declined bool // the last attempt closed before both sites had opened it, and no later one has got so far

	scanned time.Time // since when every scan has been too slow for a pause, if the last was
	starved time.Time // and likewise every rehearsal
}

// observe takes the next outlook. All that the last one planned has been sent.
func (f *forecast) observe(o Outlook) {
	took := o.At.Sub(f.At)
	if !f.At.IsZero() && took > 0 {
		f.dirtyRate = int64(float64(o.Bytes) / took.Seconds())
		if f.rounds++; o.Queued-f.Queued > took/4 { // what has changed meanwhile says nothing of what the link can do
			f.least = max(f.least, o.Bytes)
		} else if (o.Loaded && f.starved.IsZero() || o.Early) && o.served() && f.served() && (!f.declined || !f.nearlyFits()) {
			f.stalled += min(took, 2*(OnLink(f.Bytes, o.Link.Capacity)+o.Path.RTT)) // any more was the receiver's, or a fault's
		}
	}
	if f.Outlook = o; f.least == 0 || max(o.Bytes, 1) < f.least-f.least/10 {
		f.least, f.stalled, f.rounds = max(o.Bytes, 1), 0, 0
	}
	if f.scanned = cmp.Or(f.scanned, o.At); !f.Short() || SlowScan(o.Scan, o.Path.MinRTT) == nil {
		f.scanned = time.Time{}
	}
	f.awaitCores()
}

// drained reports whether rounds in a narrow lane have done what they can. A large sprint from
// there would overrun the link, lose more than its parity repairs, and be sent again.
func (f *forecast) drained() bool {
	return OnLink(f.Bytes, f.Link.Rate) <= f.Path.MinRTT || f.rounds > 0
}

// Short reports whether the round would take the link so little time that encoding it is what counts.
func (f *forecast) Short() bool { return f.Link.Known && OnLink(f.Bytes, f.Link.Capacity) < batchTime }

// Brief reports whether the round takes less than a round trip, so that the next could not be much smaller.
// After such a round the sender waits until the receiver has applied it, since more would only queue there.
func (f *forecast) Brief() bool {
	return f.Short() || f.Link.Known && OnLink(f.Bytes, f.Link.Capacity) < f.Path.MinRTT
}

// floor is the rate that keeps up with the desktop.
func (f *forecast) floor() int64 { return min(f.dirtyRate+f.dirtyRate/4, f.Link.Capacity/2) }

// queue is how much longer than its least the round trip has been of late.
func (f *forecast) queue() time.Duration { return max(f.Path.RTT-f.Path.MinRTT, 0) }

// extra returns what a pause now would add to the least freeze that the path allows.
func (f *forecast) extra() time.Duration { return f.queue() + max(f.work(), f.Busy) }

func (f *forecast) work() time.Duration {
	return OnLink(f.Bytes, f.Link.Capacity) + time.Duration(f.Pages)*pageWork
}

func (f *forecast) ready() time.Duration { return f.Path.MinRTT + fixedWork + f.devices + f.extra() }

// Freeze returns how long a pause now would stop the desktop. It is zero until the link's rate is known.
func (f *forecast) Freeze() time.Duration {
	if !f.Link.Known {
		return 0
	}
	released := f.ready()
	if !f.Waives() {
		released = max(released, f.checked())
	}
	return released + f.Path.MinRTT/2
}

// FreezeOnceConverged forecasts the freeze of a desktop that changes so much in one GaugeWindow.
func FreezeOnceConverged(pages, bytes int64, path Path, link Status) time.Duration {
	f := forecast{Outlook: Outlook{Pages: int(pages / lastDeltaPart), Bytes: bytes / lastDeltaPart, Path: path, Link: link}}
	return f.Freeze()
}

// nearlyFits reports whether to open an attempt and sprint. That takes a round trip, in which more is sent.
// So large a sprint has many steps, and the link carries one while the next is encoded.
func (f *forecast) nearlyFits() bool {
	sprint := max(OnLink(f.Bytes, f.Link.Capacity), time.Duration(f.Pages)*pageWork)
	return f.Loaded && f.Link.Rate > 0 && f.Path.MinRTT+fixedWork < readyBudget && fixedWork+f.queue()+sprint <= readyBudget
}

// Probes reports whether a round that has no pages should send an empty step. Its round trip leaves no room
// for a pause, and the stream measures that only by what it carries.
func (f *forecast) Probes() bool {
	return f.Pages == 0 && f.Loaded && f.Link.Rate > 0 && f.Path.MinRTT+f.queue()+fixedWork >= readyBudget
}

// bar returns what a lull may add to the freeze. It rises quickly to what a busy link adds, and
// then slowly, which outlasts most overloads and yet lets a move with no lulls go ahead.
func bar(waited time.Duration) time.Duration {
	return min(lullBar+waited/8, 2*lullBar+waited/32)
}

// calm reports whether the path would allow a lull, having waited so long for one.
func (f *forecast) calm(waited time.Duration) bool {
	return f.Answered && f.queue()+slightWork <= bar(waited)
}

// lull reports whether a pause now would be short enough, having waited so long for a good moment.
func (f *forecast) lull(waited time.Duration) bool {
	return f.ready() <= readyBudget && f.extra() <= bar(waited)
}

// Near reports whether the receiver is so near, on so fast a link, that a freeze is nearly all work.
// The sender then lets each sprint be applied before it plans the next, which would only queue behind it.
func (f *forecast) Near() bool { return f.Link.Capacity >= LANRate && f.Path.MinRTT < slightWork }

// spent reports whether sprints have done what they can, given the work of the one just before, or else zero.
func (f *forecast) spent(before time.Duration) bool {
	return f.work() <= slightWork || before > 0 && f.work() > before*3/4
}

// outpaces reports whether a desktop that changed so many bytes in so long leaves the link no room for parity.
// Sprints would then grow, although rounds on the stream may still shrink.
func (f *forecast) outpaces(changed int64, took time.Duration) bool {
	return took > 2*batchTime && OnLink(changed, f.Link.Capacity) > took*2/3
}

// quiet reports whether the desktop has lately changed far less than would outpace sprints.
func (f *forecast) quiet() bool { return f.dirtyRate < f.Link.Capacity/4 }

// hopeless returns why a move that has stopped converging is refused.
func (f *forecast) hopeless() error {
	if f.rounds < patienceRounds || f.stalled < patience {
		return nil
	}
	return fmt.Errorf("it does not converge: the desktop changes %s/s after encoding and the link carries %s/s with a round trip of %v, "+
		"so the %s left would take %v from the pause to READY, and the most that leaves slack is %v",
		size(f.dirtyRate), size(f.Link.Capacity), f.Path.MinRTT.Round(time.Millisecond), size(f.Bytes), f.ready().Round(time.Millisecond), readyBudget)
}

// SlowScan says why no pause can fit, if that is due to a scan that finds little.
func SlowScan(scan, trip time.Duration) error {
	if scan <= trip || trip+fixedWork+scan <= readyBudget {
		return nil
	}
	return fmt.Errorf("no pause would fit: one scan of its memory takes %v, and the most from the pause to READY that leaves slack is %v; "+
		`its host is short of CPU, or has tracker = "compare", which reads all of the memory`, scan.Round(time.Millisecond), readyBudget)
}

// unpausable returns why a move whose scans have long been too slow is refused.
func (f *forecast) unpausable() error {
	if f.scanned.IsZero() || f.At.Sub(f.scanned) < patience {
		return nil
	}
	return SlowScan(f.Scan, f.Path.MinRTT)
}

func size(bytes int64) string { return humanize.IBytes(uint64(max(bytes, 0))) }
