package send

import (
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/uplink"
	"github.com/driftdesk/driftdesk/internal/policy"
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
	Stuck  bool   // on that, and not on its turn for the link

	Session   int // counts those that the move has had
	Round     int
	Pauses    int
	BytesLeft int64 // before encoding
	BytesSent int64 // after encoding
	Whole     int64 // what a plain copy would send
	Curve     ledger.Curve

	DirtyRate int64 // bytes a second, before encoding
	LinkRate  int64 // bytes a second
	Freeze    time.Duration

	longestSave time.Duration // for which the move has stopped its guest to save the devices

	// Place is how many moves are ahead of it on its links, and Arrival how long it should still take.
	Place   int
	Arrival time.Duration

	// Time says where the time since its request has gone.
	Time ledger.Timeline

	// Destination is the destination's host and then its peers, once they are known.
	Destination []cluster.Node
}

// Report returns the figures that the ledger keeps of a move that ends now.
func (p Progress) Report() ledger.Report {
	return ledger.Report{Rounds: p.Round, Pauses: p.Pauses, BytesSent: p.BytesSent, Whole: p.Whole, Curve: p.Curve, Time: p.Time}
}

// A tracker keeps a sender's Progress. It is safe for concurrent use.
type tracker struct {
	from, to cluster.Site

	mu        sync.Mutex
	progress  Progress
	requested time.Time
	stuck     bool // a transfer has broken off, and none has had a session since

	flow   *uplink.Flow  // of the move's transfer, if one is under way
	again  bool          // it began while the move was stuck
	began  time.Time     // when it took up the move
	before uplink.Queued // its own time in queues until then
	queued uplink.Queued // in the move's earlier transfers
}

func (t *tracker) reset(g goal) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.progress, t.requested, t.flow = Progress{MoveID: g.move, Time: ledger.Timeline{HeldBy: g.held}}, g.since, nil
	t.queued, t.stuck = uplink.Queued{}, false
}

// update changes the progress, and returns it.
func (t *tracker) update(change func(*Progress)) Progress {
	t.mu.Lock()
	defer t.mu.Unlock()
	change(&t.progress)
	return t.progress
}

// follow says which flow carries the move from now on, if any.
func (t *tracker) follow(flow *uplink.Flow) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.progress.Time, t.queued = t.timeline()
	if t.flow, t.began, t.again = flow, time.Now(), t.stuck; flow != nil {
		t.before = flow.Queued()
	}
}

// askedWithin is how long a move may take to ask for its turn, as a part of sending.
const askedWithin = time.Second

// timeline counts a move as held whenever it has no transfer, or no answer from a scheduler.
func (t *tracker) timeline() (ledger.Timeline, uplink.Queued) {
	line, queued := t.progress.Time, t.queued
	if t.flow != nil {
		now := t.flow.Queued()
		near, far := now.Near-t.before.Near, now.Far-t.before.Far
		unanswered := now.Unanswered - t.before.Unanswered
		if !t.stuck && !t.again && unanswered < askedWithin {
			unanswered = 0
		}
		queued.Near, queued.Far, line.Sending = queued.Near+near, queued.Far+far, line.Sending+max(time.Since(t.began)-near-far-unanswered, 0)
	}
	if line.Queued = queued.Near + queued.Far; queued.Far > queued.Near {
		line.QueuedAt = t.to
	} else if queued.Near > 0 {
		line.QueuedAt = t.from
	}
	line.Held = max(time.Since(t.requested)-line.Queued-line.Sending, 0)
	return line, queued
}

func (t *tracker) hold(reason string) { t.update(func(p *Progress) { p.Time.HeldBy = reason }) }

// broke notes why a transfer has ended early.
func (t *tracker) broke(reason string) {
	t.update(func(p *Progress) { p.Stage, p.Reason, p.Time.HeldBy, t.stuck = Waiting, reason, reason, true })
}

// copying notes that the move has a session.
func (t *tracker) copying(destination []cluster.Node, whole int64, lacking int) {
	t.update(func(p *Progress) {
		p.Stage, p.Reason, p.Destination, p.Whole, t.stuck = Copying, "", destination, whole, false
		p.Session, p.BytesLeft = p.Session+1, int64(lacking)*page.Size
	})
}

// round counts one that begins with so many pages lacking.
func (t *tracker) round(lacking int) {
	t.update(func(p *Progress) {
		p.Round++
		p.Curve = p.Curve.With(p.Round, time.Since(t.requested), int64(lacking)*page.Size)
	})
}

// sent counts a batch, after which so many pages are lacking.
func (t *tracker) sent(bytes, lacking int) {
	t.update(func(p *Progress) { p.BytesLeft, p.BytesSent = int64(lacking)*page.Size, p.BytesSent+int64(bytes) })
}

// describe returns the progress with the move's standing on the link, or with the reason for which it may not send.
func (t *tracker) describe(held string) Progress {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.progress
	p.Time, _ = t.timeline()
	if p.Stuck = t.stuck || held != ""; held != "" {
		p.Stage, p.Reason = Waiting, held
		return p
	}
	if t.flow == nil || p.Stage == Cutover {
		return p
	}
	if s := t.flow.Status(); s.Known {
		// A move that has yet to learn what its receiver holds has only a nominal size, and so no true place or forecast.
		// Nor has one that waits for its receiver.
		if p.LinkRate = s.Capacity; s.Bytes != policy.InquiryBytes && !t.stuck && (p.Stage != Waiting || s.Rate == 0) {
			p.Place, p.Arrival = s.Place, s.Wait+policy.OnLink(s.Bytes, s.Capacity)+p.Freeze
		}
		if s.Rate == 0 {
			p.Stage = Waiting
		}
	}
	return p
}
