package send

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
)

// A Stage is how far a move that has not ended has come.
type Stage uint8

// The stages, in order.
const (
	Waiting Stage = iota
	Copying
	Cutover
)

// Progress is the state of a move in flight, as its source's host sees it.
type Progress struct {
	MoveID string
	Stage  Stage
	Reason string // what last held it up

	Round     int
	Pauses    int
	BytesLeft int64 // before encoding
	BytesSent int64 // after encoding
	Whole     int64 // what a plain copy would send
	Curve     ledger.Curve

	DirtyRate int64 // bytes a second, before encoding
	LinkRate  int64 // bytes a second
	Freeze    time.Duration

	// Place is how many moves are ahead of it on its links, and Arrival how long it should still take.
	Place   int
	Arrival time.Duration

	// Destination is the destination's host and then its peers, once they are known.
	Destination []cluster.Node
}

// Report returns the figures that the ledger keeps of a move that ends now.
func (p Progress) Report() ledger.Report {
	return ledger.Report{Rounds: p.Round, Pauses: p.Pauses, BytesSent: p.BytesSent, Whole: p.Whole, Curve: p.Curve}
}

// beginRound counts the round that is planned.
func (t *transfer) beginRound() Progress {
	return t.update(func(p *Progress) {
		if p.Round++; p.MoveID != "" {
			p.Curve = p.Curve.With(p.Round, time.Since(t.goal.since), t.plan.left())
		}
	})
}

// left returns what the receiver lacks, before encoding.
func (p *plan) left() int64 { return int64(p.lacking) * page.Size }

// whole returns what a plain copy of the desktop would send.
func (t *transfer) whole() (bytes int64) {
	if t.sends(protocol.Disk) {
		bytes += int64(t.ours[protocol.Disk].Len()) * page.Size
	}
	if t.sends(protocol.Memory) {
		bytes += t.record.Spec.MemoryBytes
	}
	return bytes
}

// A Lag is how far a standby was behind its desktop at one time.
type Lag struct {
	Bytes int64 // before encoding
	At    time.Time

	// Roots are those of the standby that it was measured against. One is Absent for a volume that is not sent.
	Roots [protocol.Volumes]page.Hash
}

// noteLag measures the mirror against the last scan.
func (t *transfer) noteLag() {
	lag := &Lag{At: t.plan.made}
	for v, numbers := range t.differences(&t.theirs) {
		if t.sends(protocol.Volume(v)) {
			lag.Bytes, lag.Roots[v] = lag.Bytes+int64(len(numbers))*page.Size, t.theirs.trees[v].Root()
		}
	}
	t.lag.Store(lag)
}

// Lags returns the sites to which this node copies the desktop. A lag is zero until it has been measured.
func (m *Mover) Lags(name string) map[cluster.Site]Lag {
	m.mu.Lock()
	defer m.mu.Unlock()
	lags := map[cluster.Site]Lag{}
	if o := m.outposts[name]; o != nil {
		for to, c := range o.couriers {
			if lag := c.lag.Load(); lag != nil {
				lags[to.site] = *lag
			} else {
				lags[to.site] = Lag{}
			}
		}
	}
	return lags
}
