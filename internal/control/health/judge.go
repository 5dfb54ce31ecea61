package health

import (
	"fmt"
	"math/bits"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// Vitals are a node's readings of itself.
type Vitals struct {
	Sync      time.Duration // of its last probe, or of the one under way if that is longer
	Late      time.Duration // three in ten of its timers are, or more
	Lately    time.Duration `cbor:",omitempty"` // two of its last few are, so it shows sooner
	Loss      float64       // the share of pings, on its best path
	Gaps      int           // the runs of them that were lost, likewise
	RoundTrip time.Duration // likewise
	Space     ledger.Space
	Failing   bool `cbor:",omitempty"` // its disk returns errors
}

// onWire returns the round trip without the time that a ping and its answer may have waited for this node's cores.
func (v Vitals) onWire() time.Duration { return max(v.RoundTrip-wakeupsInPing*v.Late, 0) }

// onDisk returns the sync's time, unless the waits for this node's cores could account for it.
func (v Vitals) onDisk() time.Duration {
	if v.Sync <= wakeupsInSync*max(v.Late, v.Lately) {
		return 0
	}
	return v.Sync
}

// wakeupsInSync counts the times that a probe, and the file system's journal for it, may have to wait for a core.
const wakeupsInSync = 8

// wakeupsInPing counts the goroutines of one node that a ping and its answer pass through.
const wakeupsInPing = 4

// The readings that a node may have whatever its partners' are.
const (
	slowSync      = 80 * time.Millisecond
	lateTimer     = 40 * time.Millisecond
	mostGaps      = 2
	longRoundTrip = 50 * time.Millisecond
)

const (
	// A node stands out if a reading is past its limit, and so many times its partners' median.
	standsOut = 4

	// Less will do for a while after the node has had a part in a failed cutover.
	standsOutInDoubt = 2
	doubtFor         = 10 * time.Second

	// A reading that partners share is an ailment only at so many times its limit.
	severe = 2.5

	// A node must stand out for most of ownTicks, or have a severe reading for most of sharedTicks.
	ownTicks    = 5
	sharedTicks = 40

	// An ailment ends once it has not been seen for the probation, which doubles with each relapse.
	leastProbation = 3 * time.Second
	mostProbation  = 48 * time.Second
	relapseWithin  = time.Minute

	lastingAfter = 30 * time.Second
)

// A sign is one reading, as a multiple of its limit.
type sign struct {
	cause   ledger.Cause
	reading func(Vitals) float64
	words   func(Vitals) string
}

// signs has first the causes that would explain later ones.
var signs = [...]sign{
	timeSign(ledger.Starved, lateTimer, "its timers are %v late", func(v Vitals) time.Duration { return v.Late }),
	timeSign(ledger.SlowDisk, slowSync, "a sync takes %v or more", Vitals.onDisk),
	{ledger.Lossy, func(v Vitals) float64 { return float64(v.Gaps) / mostGaps }, func(v Vitals) string { return fmt.Sprintf("%.0f%% or more of its pings are lost", 100*v.Loss) }},
	timeSign(ledger.Delayed, longRoundTrip, "a round trip in its site takes %v", Vitals.onWire),
	{ledger.FullDisk, fullness, func(Vitals) string { return "its desktops' writes are held back" }},
}

func timeSign(cause ledger.Cause, limit time.Duration, format string, of func(Vitals) time.Duration) sign {
	return sign{
		cause,
		func(v Vitals) float64 { return float64(of(v)) / float64(limit) },
		func(v Vitals) string { return fmt.Sprintf(format, of(v).Round(time.Millisecond)) },
	}
}

// fullness is never severe, since each full disk has an alarm of its own.
func fullness(v Vitals) float64 {
	return min(float64(v.Space.Floor())/float64(v.Space.Free+1), severe)
}

// A history has a bit for each tick, the last lowest.
type history uint64

func (h *history) add(seen bool) {
	if *h <<= 1; seen {
		*h |= 1
	}
}

func (h history) now() bool { return h&1 != 0 }

// mostly reports whether the last bit is set, and four in five of the last ticks'.
func (h history) mostly(ticks int) bool {
	return h.now() && 5*bits.OnesCount64(uint64(h)&(1<<ticks-1)) >= 4*ticks
}

// A judge turns readings into an ailment that does not flicker.
type judge struct {
	own, shared [len(signs)]history

	ailment     ledger.Ailment
	evidence    *history // for it
	began, seen clock.Time
	probation   time.Duration
	doubted     clock.Time // until
}

// weigh is called once a tick.
func (j *judge) weigh(now clock.Time, mine Vitals, partners []Vitals) ledger.Ailment {
	times := float64(standsOut)
	if now < j.doubted {
		times = standsOutInDoubt
	}
	for i, s := range signs {
		var theirs []float64
		for _, v := range partners {
			theirs = append(theirs, s.reading(v))
		}
		reading := s.reading(mine)
		least := 1.0
		if s.cause == ledger.Starved { // in a rush every node takes its turn at being a little late, and moving its work would add to the load
			least = severe
		}
		j.own[i].add(reading > least && len(theirs) > 0 && reading > times*quantile(theirs, 0.5))
		j.shared[i].add(reading > severe && !j.own[i].now())
	}
	switch {
	case j.ailment.Cause == "":
	case j.evidence.now():
		j.seen = now
		j.ailment.Lasting = !j.ailment.Shared && (j.ailment.Cause == ledger.FullDisk || now.Sub(j.began) >= lastingAfter)
	case now.Sub(j.seen) >= j.probation:
		j.ailment = ledger.Ailment{}
	}
	for i, s := range signs {
		// A slow port's queue overflows, and the loss may be noticed before the delay.
		explains := s.cause == ledger.Delayed && j.ailment.Cause == ledger.Lossy
		if (j.ailment.Cause == "" || j.ailment.Shared || explains) && j.own[i].mostly(ownTicks) {
			j.begin(now, ledger.Ailment{Cause: s.cause, Reading: s.words(mine)}, &j.own[i])
		} else if j.ailment.Cause == "" && j.shared[i].mostly(sharedTicks) {
			j.begin(now, ledger.Ailment{Cause: s.cause, Reading: s.words(mine), Shared: true}, &j.shared[i])
		}
	}
	return j.ailment
}

func (j *judge) begin(now clock.Time, a ledger.Ailment, evidence *history) {
	if now.Sub(j.seen) > j.probation+relapseWithin {
		j.probation = 0
	}
	j.ailment, j.evidence, j.began, j.seen = a, evidence, now, now
	j.probation = min(max(2*j.probation, leastProbation), mostProbation)
}
