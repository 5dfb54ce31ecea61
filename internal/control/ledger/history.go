package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/travel"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// How much history a desktop keeps. A request is recognised as a repeat for as long as it is kept.
const (
	keptMoves   = 12
	keptStalls  = 8
	keptReboots = 4 // among them
	keptCurves  = 4

	// A move that has ended is also kept for endedFor, however many follow it, so that whoever asked for it can learn how it ended.
	endedFor  = time.Minute
	mostMoves = 256
)

// ErrTooManyMoves refuses a request whose outcome could not be kept.
var ErrTooManyMoves = fmt.Errorf("has been asked to move %d times within a minute", mostMoves)

// History travels from site to site with its desktop.
type History struct {
	// Halted says why a site has stopped it for an operator to decide on, until it is started.
	Halted string `cbor:",omitempty"`

	Moves  []Move  // oldest first; only the last can be pending
	Stalls []Stall // oldest first

	Trips []travel.Trip `cbor:",omitempty"` // that came before Moves, oldest first; replaced, never changed

	Hints    []Hint         // oldest first
	Standbys []cluster.Site // that may hold one
	Commute  Commute        `cbor:",omitzero"`
	Deletion *Deletion      `cbor:",omitempty"` // replaced, never changed

	// Booted is the epoch in which its memory began. It is zero if that was, or the desktop has since been, at a site in protocol version 3.
	Booted cluster.Epoch `cbor:",omitempty"`

	// PoweredOff means that the desktop is stopped because its guest shut itself down.
	PoweredOff bool `cbor:",omitempty"`

	Marks map[aspect]mark `cbor:",omitempty"` // replaced, never changed

	Lineage     Lineage     `cbor:",omitempty"`
	Resumptions Resumptions `cbor:",omitempty"`

	Twins []Twin `cbor:",omitempty"` // replaced, never changed

	Access
	Agenda
	Slumber
	Setbacks
}

// An Outcome says how a move ended.
type Outcome uint8

// A move is Pending until it has ended.
const (
	Pending Outcome = iota
	Arrived
	Refused
	Failed
	Cancelled
	Superseded
	Skipped
)

// A Move is a request to take a desktop somewhere.
type Move struct {
	ID        string
	From, To  cluster.Site
	ToNode    cluster.Node `cbor:",omitempty"`
	By        string       `cbor:",omitempty"` // who asked, or cancelled a move ahead; before askersSince, only the latest move keeps it
	ByUser    bool         `cbor:",omitempty"`
	Following bool         `cbor:",omitempty"` // an operator's connect asked for it
	Drain     int          `cbor:",omitempty"` // which of a drain's tries it is, from 1
	Rebalance bool         `cbor:",omitempty"` // it is no drain's, and only treated as one
	Kind      Kind         `cbor:",omitempty"`
	Outcome   Outcome
	Reason    string `cbor:",omitempty"`
	Requested time.Time
	Waited    time.Duration `cbor:",omitempty"` // by its user, before that
	Ended     time.Time
	Report    Report

	// A move that brought memory has one of these, unless it or its desktop has been at a site before protocol version 5.
	Unverified Handoff `cbor:",omitzero"`
	Verified   bool    `cbor:",omitempty"`
}

// Target returns the node that the move names, or else its site.
func (m *Move) Target() string { return cmp.Or(string(m.ToNode), string(m.To)) }

// Unmeasured reports whether the move was cut short by something other than its sender, which alone has its figures.
func (m *Move) Unmeasured() bool {
	return m.Outcome != Pending && m.Outcome != Arrived && !m.Report.measured()
}

// FiguresUnknown reports whether the move may have sent something that its Report lacks.
func (m *Move) FiguresUnknown() bool {
	return m.Unmeasured() && m.Outcome != Skipped && m.Report.Time == Timeline{}
}

// A Report holds a move's figures.
type Report struct {
	Rounds    int
	Pauses    int
	BytesSent int64
	Freeze    time.Duration

	// Ahead is what was copied ahead to the destination, since the desktop came to its source.
	Ahead int64 `cbor:",omitempty"`

	// Published is how much of that and of the move came from other images than the desktop's, before compression.
	Published int64 `cbor:",omitempty"`

	// Whole is what a plain copy would have sent, and LastDelta what was left at the pause, before encoding.
	Whole, LastDelta int64 `cbor:",omitempty"`

	// Checked says that the source read all of the memory in the pause. A ledger keeps that as Move.Verified.
	Checked bool `cbor:",omitempty"`

	Time  Timeline `cbor:",omitzero"`
	Curve Curve    `cbor:",omitempty"` // only for the latest keptCurves moves

	// Only the latest move keeps these.

	Source, Destination      Checksums      `cbor:",omitzero"`
	FromReplicas, ToReplicas []cluster.Node `cbor:",omitempty"`
}

// Checksums are the roots of a desktop's hash trees.
type Checksums struct{ Memory, Disk page.Hash }

// Pending returns the move that has not ended, or nil.
func (h *History) Pending() *Move {
	if m := h.Move(""); m != nil && m.Outcome == Pending {
		return m
	}
	return nil
}

// Move returns the move with the given ID, the latest for an empty ID, or nil.
func (h *History) Move(id string) *Move {
	for i := len(h.Moves) - 1; i >= 0; i-- {
		if id == "" || h.Moves[i].ID == id {
			return &h.Moves[i]
		}
	}
	return nil
}

// LatestMoves returns the moves that are worth showing, oldest first.
func (h *History) LatestMoves() []Move { return keepLast(h.Moves, keptMoves) }

func (h History) clone() History {
	h.Moves, h.Stalls = slices.Clone(h.Moves), slices.Clone(h.Stalls)
	h.Hints, h.Standbys, h.Tokens = slices.Clone(h.Hints), slices.Clone(h.Standbys), slices.Clone(h.Tokens)
	return h
}

func (h *History) end(now time.Time, outcome Outcome, reason string) {
	if m := h.Pending(); m != nil {
		m.Outcome, m.Reason, m.Ended = outcome, reason, now
	}
}

// rebootsKeptSince is the version from which short stalls push out none of the latest reboots.
const rebootsKeptSince = 2

// stall adds a stall. In a full history it replaces the oldest that is not one of the latest keptReboots reboots.
func (t *txn) stall(h *History, s Stall) {
	h.Stalls = append(h.Stalls, s)
	oldest, reboots := 0, 0
	for i, s := range slices.Backward(h.Stalls) {
		if s.Rebooted && reboots < keptReboots && t.Version >= rebootsKeptSince {
			reboots++
		} else {
			oldest = i
		}
	}
	if len(h.Stalls) > keptStalls {
		h.Stalls = slices.Delete(h.Stalls, oldest, oldest+1)
	}
}

func keepLast[T any](s []T, n int) []T { return s[max(len(s)-n, 0):] }

// RequestMove records a move, in place of the pending one.
type RequestMove struct {
	Name, ID string
	To       cluster.Site
	ToNode   cluster.Node
	Token    pki.TokenID `cbor:",omitzero"` // of who asks

	// Following means that it is no decision of the one who asks, and so gives way to a pin.
	Following bool `cbor:",omitempty"`

	// Gap is as in NoteUse, since a request shows where the user is.
	Gap time.Duration `cbor:",omitempty"`

	Waited time.Duration `cbor:",omitempty"` // as in Move
}

func (c RequestMove) apply(t *txn) error {
	if d := t.Desktop(c.Name); d.Presence == Resident && d.Move(c.ID) != nil {
		return nil
	}
	return t.editInUse(c.Name, func(d *Desktop) error {
		if err := t.errIfLost(c.To); err != nil {
			return err
		}
		if c.move(t).Following && d.Pin != nil {
			return fmt.Errorf("desktop %s %w", d.Name, ErrPinned)
		}
		if c.To == t.Site && c.ToNode != "" && c.ToNode != d.Host.Node {
			if err := t.targets(d, c.ToNode); err != nil {
				return err
			}
		}
		if err := c.charge(d, t.now); err != nil {
			return err
		}
		m := c.move(t)
		later := "a later request sent it to " + string(c.To)
		if t.awaitsRescue(d, &m) {
			t.deferMove(d, m, later)
			return t.forgetMoves(d)
		}
		d.end(t.now, Superseded, later)
		if d.Awaits && c.To != t.Site {
			// A user may come home and not connect. Only one who asks within a break's time was wrongly thought to have left.
			if d.Awaits = false; t.Site != d.Commute.Home || t.now.Sub(d.Came) <= c.Gap {
				m.Kind = Correction
			}
		}
		if t.Version >= Version6 && (c.To != t.Site || c.ToNode == "") {
			t.use(d, travel.UseOf(c.To, t.now, t.now), c.Gap)
		}
		if t.Version >= Version6 {
			m.Waited = c.Waited
		}
		t.begin(d, m)
		d.skipIfThere(t.now)
		return t.forgetMoves(d)
	})
}

func (c RequestMove) move(t *txn) Move {
	return Move{
		ID: c.ID, From: t.Site, To: c.To, ToNode: c.ToNode, By: t.actor, ByUser: !c.Token.IsOperator(), Requested: t.now,
		Following: c.Following && c.Token.IsOperator() && t.Guarded(),
	}
}

// A lateMove is a request that a later one has overtaken. It is recorded before that one, as superseded.
type lateMove RequestMove

func (c lateMove) apply(t *txn) error {
	if t.Desktop(c.Name).Move(c.ID) != nil {
		return nil
	}
	return t.editInUse(c.Name, func(d *Desktop) error {
		if err := RequestMove(c).charge(d, t.now); err != nil {
			return err
		}
		m := RequestMove(c).move(t)
		m.Outcome, m.Reason, m.Ended = Superseded, "a later order reached the desktop first", t.now
		if t.Version >= Version4 { // the other may have been given first, while this one's dialog was open
			m.Reason = "another order reached the desktop first, which this one had not seen"
		}
		d.recordLate(m)
		t.noteEnd(d, &m, t.actor)
		return t.forgetMoves(d)
	})
}

// forgetMoves drops the moves that need not be kept, and fails if too many are left.
func (t *txn) forgetMoves(d *Desktop) error {
	for len(d.Moves) > keptMoves && (t.Version < revisionsSince || t.now.Sub(d.Moves[0].Ended).Abs() >= endedFor) {
		if trip, ok := d.Moves[0].trip(); ok && t.Version >= routinesSince {
			d.Trips = travel.WithTrip(d.Trips, trip, keptMoves)
		}
		d.Moves = d.Moves[1:]
	}
	if len(d.Moves) > mostMoves {
		return fmt.Errorf("desktop %s %w", d.Name, ErrTooManyMoves)
	}
	return nil
}

// targets refuses a move inside the site to a node that is being drained, or has no room for the disk.
func (t *txn) targets(d *Desktop, node cluster.Node) error {
	if !slices.Contains(d.Copies(), node) && !t.storing(d.Spec, 0)(node) {
		return t.errNoDisk(node)
	}
	return t.hosts(node)
}

// askersSince is the version from which every move keeps who asked for it.
const askersSince = 2

// begin adds a move. None may be pending.
func (t *txn) begin(d *Desktop, m Move) {
	h := &d.History
	if last := h.Move(""); last != nil {
		if t.Version < askersSince {
			last.By = ""
		}
		r := &last.Report
		r.Source, r.Destination, r.FromReplicas, r.ToReplicas = Checksums{}, Checksums{}, nil, nil
	}
	h.Moves = append(h.Moves, m)
	for i := range len(h.Moves) - keptCurves {
		h.Moves[i].Report.Curve = nil
	}
}

// skipIfThere ends the pending move if the desktop is already where it leads.
func (d *Desktop) skipIfThere(now time.Time) {
	if m := d.Pending(); m != nil && m.To == d.Site && (m.ToNode == "" || m.ToNode == d.Host.Node) {
		d.end(now, Skipped, reasonThere)
	}
}

// EndMove ends a move that has not arrived. One that was ended without its figures is only given those.
type EndMove struct {
	Name, ID string
	Outcome  Outcome
	Reason   string
	Report   Report
}

func (c EndMove) apply(t *txn) error {
	if d := t.Desktop(c.Name); t.Version >= Version6 && d.Presence == Resident && d.Attempt != nil && c.Outcome != Cancelled && c.measures(d) { // a later move's cutover has begun
		return t.edit(c.Name, func(d *Desktop) error { c.measure(t, d); return nil })
	}
	return t.editSettled(c.Name, func(d *Desktop) error {
		if c.Outcome == Cancelled && c.ID != "" && t.Version >= Version5 {
			c.ID = d.MeantBy(c.ID)
		}
		if m := d.Pending(); m != nil && m.ID == c.ID {
			if m.Report = t.kept(c.Report); m.Kind.Unasked() {
				m.By = t.actor
			}
			d.end(t.now, c.Outcome, c.Reason)
		} else if m := d.deferred(); m != nil && m.ID == c.ID && c.Outcome == Cancelled {
			m.Outcome, m.Reason = c.Outcome, c.Reason
		} else if c.measures(d) && t.Guarded() {
			c.measure(t, d)
		}
		return nil
	})
}

func (c EndMove) measures(d *Desktop) bool {
	m := d.Move(c.ID)
	return m != nil && c.ID != "" && m.Unmeasured() && c.Report.measured()
}

func (c EndMove) measure(t *txn, d *Desktop) {
	m := d.Move(c.ID)
	m.Report = c.Report
	t.noteMove(d, ActionMeasured, m, m.By, "")
}

// RecordStall notes a stop that did not end in a reboot.
type RecordStall struct {
	Name   string
	Length time.Duration
	Cause  string
	Ended  time.Time `cbor:",omitzero"` // which may be long before the entry
}

func (c RecordStall) apply(t *txn) error {
	if c.Ended.IsZero() || !t.Guarded() {
		c.Ended = t.now
	}
	return t.edit(c.Name, func(d *Desktop) error {
		s := Stall{Ended: c.Ended, Length: c.Length, Cause: c.Cause}
		if s.covers(d.Standstill.Stall) {
			d.Standstill = Standstill{}
		}
		t.stall(&d.History, t.joinWait(&d.History, s))
		return nil
	})
}
