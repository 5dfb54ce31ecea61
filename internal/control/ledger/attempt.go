package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// Open begins an attempt at the source (M1).
type Open struct {
	Name   string
	Epoch  cluster.Epoch // the host's
	MoveID string
	To     cluster.Node

	// Replicas makes this M2 as well, for a move inside the site (X1).
	Replicas []cluster.Member
}

func (c Open) apply(t *txn) error {
	return t.editSettled(c.Name, func(d *Desktop) error {
		m := d.Pending()
		if !d.HostedBy(t.by) || d.Epoch != c.Epoch || !d.Started || d.Provisional != nil || m == nil || m.ID != c.MoveID || d.Unwitnessed != 0 || !d.Phase().Whole() {
			return ErrStale
		}
		if err := t.ErrIfPaused(d, c.To.Site()); err != nil {
			return err
		}
		if err := t.ErrIfHeld(d); err != nil && c.To.Site() != t.Site {
			return err
		}
		d.Highest++
		d.Attempt = &Attempt{Epoch: d.Highest, Index: t.Index, From: t.by, To: c.To}
		if m.Unverified = (Handoff{}); t.Version >= Version5 && !d.Stopped {
			m.Unverified = Handoff{d.Highest, t.by.Node}
		}
		if c.To.Site() != t.Site {
			t.listPossibleStandbys(d)
			return nil
		}
		if slices.ContainsFunc(c.Replicas, func(m cluster.Member) bool { return !slices.Contains(d.Replicas, m) }) {
			return ErrStale
		}
		d.Attempt.Floor, d.Attempt.Stopped = d.Floor, d.Stopped
		return t.admit(d, c.Replicas)
	})
}

// Accept begins an attempt at the destination (M2). Its keeper proposes it.
type Accept struct {
	Name    string
	ID      string
	Attempt Attempt
}

func (c Accept) apply(t *txn) error {
	return t.edit(c.Name, func(d *Desktop) error {
		a := c.Attempt
		switch {
		case d.Attempt != nil || d.Recovery != nil:
			return ErrBusy
		case a.Epoch <= d.Highest || !d.KeptBy(t.by) || d.Spec.ID != c.ID || a.To != t.by.Node:
			return ErrStale
		case slices.ContainsFunc(a.Replicas, func(m cluster.Member) bool { return indexOf(d.Replicas, m.Node) < 0 }):
			return ErrStale
		}
		if err := cmp.Or(t.Receives(a.To), t.Pause.Err(t.Site), t.errIfUnbedded(d, a.History.Save)); err != nil {
			return err
		}
		if a.Index = t.Index; t.Version < revisionsSince { // some of the site's nodes would drop them
			a.History.Marks = nil
			a.History.withoutRoutine()
		}
		a.History.Marks = maps.Clone(a.History.Marks)
		for aspect, m := range a.History.Marks {
			a.History.Marks[aspect] = t.keptMark(m)
		}
		if a.History.Deletion != nil && t.Version < GuardedSince { // some nodes would drop it
			a.History.Deletion.Count = Count{}
		}
		if !t.Guarded() {
			a.History.Resumptions, a.History.Twins = nil, nil
		}
		if t.Version < Version5 {
			a.History.Tenancy = Tenancy{}
		}
		if t.Version < Version5 {
			a.History.Halted = ""
		}
		if t.Version < Version7 {
			a.History.Returned = 0
		}
		if t.Version < Version6 {
			a.History.withoutAgenda()
		}
		if t.Version < Version4 {
			a.History.Booted, a.History.Undeleted = 0, false
			a.History.Lineage, a.History.Stalls = nil, slices.Clone(a.History.Stalls)
			for i := range a.History.Stalls {
				a.History.Stalls[i].Slack = 0
			}
		}
		for i, m := range a.History.Moves {
			a.History.Moves[i].Report, a.History.Moves[i].Following = t.kept(m.Report), m.Following && t.Guarded()
			if t.Version < Version5 {
				a.History.Moves[i].Unverified, a.History.Moves[i].Verified = Handoff{}, false
			}
		}
		d.Highest, d.Attempt = a.Epoch, &a
		return t.admit(d, a.Replicas)
	})
}

// ErrShortfall is why a running desktop stays at its source.
var ErrShortfall = errors.New("the move waits for a third replica")

// Relieving reports whether a move inside the site would take the desktop off a host that is drained or ailing.
// It does without a sound third replica, since waiting for one could end in a reboot.
func (s *State) Relieving(d *Desktop) bool {
	return d.Presence == Resident && (s.hosts(d.Host.Node) != nil || s.Ailing(d.Host.Node))
}

// Shortfall says why a running desktop may not be paused for a cutover onto the given nodes, if it may not (X4).
// With one sound peer, that peer alone could end the freeze, unless the source pairs.
func (s *State) Shortfall(d *Desktop, to cluster.Node, inStep []cluster.Node, sourcePairs bool) error {
	sound := slices.DeleteFunc(slices.Clone(inStep), func(n cluster.Node) bool { return n != to && s.Ailing(n) })
	if len(sound) >= Replication || s.Relieving(d) || sourcePairs && s.Pairs(d, min(len(inStep), Replication-1)) {
		return nil
	}
	cause := "too few of its nodes are up"
	for _, n := range slices.Concat(slices.Sorted(maps.Keys(s.Nodes)), d.Copies()) {
		switch holder, health := slices.Contains(d.Copies(), n), s.Nodes[n].Health; {
		case slices.Contains(sound, n) || health == Lost:
		case health != Up:
			cause = fmt.Sprint(n, " is down")
		case s.Ailing(n):
			cause = fmt.Sprint(n, " ", s.Nodes[n].Ailment.Describe())
		case holder:
			cause = fmt.Sprint(n, " is catching up")
		}
	}
	return fmt.Errorf("%w at site %s, since with two a single fault could freeze the desktop for long: %s", ErrShortfall, s.Site, cause)
}

// ShortfallAhead is Shortfall for a move to this site, or inside it to the given node, once the nodes that are up have caught up.
func (s *State) ShortfallAhead(d *Desktop, to cluster.Node, sourcePairs bool) error {
	return s.Shortfall(d, to, slices.DeleteFunc(s.upNodes(s.byCopies), func(n cluster.Node) bool {
		return !slices.Contains(d.Copies(), n) && (s.Removing(n) || d.Presence == Resident && n != to)
	}), sourcePairs)
}

// admit lists the replicas of an inbound attempt: three, or two where Shortfall allows that.
func (t *txn) admit(d *Desktop, replicas []cluster.Member) error {
	a := d.Attempt
	switch {
	case len(replicas) < 2:
		return fmt.Errorf("site %s %w", t.Site, ErrDegraded)
	case replicas[0].Node != a.To || slices.ContainsFunc(replicas, func(m cluster.Member) bool { return !t.Live(m) }):
		return ErrStale
	}
	a.Replicas = replicas
	return t.seat(d, a.To, replicas)
}

// Close ends an attempt with its verdict, at the destination (S2) or at the source (S4). The first verdict is final.
type Close struct {
	Name  string
	Epoch cluster.Epoch
	Moved bool

	// Highest is the destination's highest epoch, which the next attempt must pass.
	Highest cluster.Epoch

	// Report comes from a destination's host once it has resumed the desktop.
	Report *Report

	// Unsure means that the NOs are from disks which have gone back, so that the source gets no verdict.
	Unsure bool `cbor:",omitempty"`

	// Handed comes from a destination's host, and goes to the source with the verdict.
	Handed Handed `cbor:",omitzero"`
}

func (c Close) apply(t *txn) error {
	return t.edit(c.Name, func(d *Desktop) error {
		if a := d.Attempt; a != nil && a.Epoch == c.Epoch {
			d.Attempt, d.Highest = nil, max(d.Highest, c.Highest)
			if t.Version < Version6 { // whose older nodes would drop it
				c.Handed = Handed{}
			}
			switch {
			case !c.Moved:
				if t.Version >= Version5 && a.From.Node.Site() != t.Site && !c.Unsure {
					d.Stayed = a.Epoch
				}
			case a.Inbound():
				t.arrive(d, a, c.Handed)
			default:
				t.presumePause(d, a, c.Handed)
				t.depart(d, a)
			}
		}
		if c.Report != nil && c.Report.Checked {
			d.changeUnverified(c.Epoch, (*Move).verify)
		}
		if c.Report != nil && d.Epoch == c.Epoch {
			t.measureArrival(d, *c.Report)
		}
		return nil
	})
}

// measureArrival records a report. One that has only the checksums, since its guest has yet to get going, replaces no other.
func (t *txn) measureArrival(d *Desktop, r Report) {
	m, early := d.Move(""), t.Version >= Version5 && !r.measured()
	switch latest := m != nil && m.Outcome == Arrived; {
	case latest && (!early || !m.Report.measured()):
		m.Report = t.kept(r)
	case !latest && !early && t.Guarded():
		t.measureOvertaken(d, r)
	}
}

// measureOvertaken gives its figures to the last arrival, which another request has followed.
func (t *txn) measureOvertaken(d *Desktop, r Report) {
	for i := range slices.Backward(d.Moves) {
		if m := &d.Moves[i]; m.Outcome == Arrived {
			if !m.Report.measured() {
				m.Report = t.kept(r)
				t.noteMove(d, ActionMeasured, m, m.By, "")
			}
			return
		}
	}
}

func (t *txn) arrive(d *Desktop, a *Attempt, handed Handed) {
	if from := a.From.Node.Site(); from != t.Site {
		for _, m := range d.Replicas {
			if t.Version >= MendsSince && d.Joining == "" && indexOf(a.Replicas, m.Node) < 0 {
				d.Joining = m.Node // it has part of the disk already
			}
		}
		d.Replicas, d.History, d.UserUnproven = a.Replicas, a.History.clone(), 0
		d.Hints = slices.DeleteFunc(d.Hints, func(h Hint) bool { return h.Site == t.Site })
		if d.Came, d.Awaits = (time.Time{}), d.GoingAhead(); d.Awaits {
			d.Came = t.now
		}
		d.spread(from)
		d.dropTwin(t.Site)
		t.Revoked.enforce(&d.Access)
		d.Owed = append(d.Owed, Owed{a.Epoch, from, handed})
		t.announce(d)
	}
	d.Presence, d.Site, d.Epoch, d.Term = Resident, t.Site, a.Epoch, a.Term()
	if a.From.Node.Site() != t.Site {
		t.land(d)
		if t.coverByOrigin(d, a.From.Node.Site()); handed == (Handed{}) && t.Version >= Version7 { // if the source's host has failed too, nobody knows which disk to keep there
			d.doubtOffsite(t.now)
		}
	}
	d.Host, d.Revoked, d.Shunned = a.Replicas[0], a.Revoked, nil
	d.Floor, d.Stopped, d.Started, d.Overlap = a.Floor, a.Stopped, true, 0
	if !a.Revoked {
		d.Outage = Stall{}
	}
	d.end(t.now, Arrived, "")
	d.Awaits = d.Awaits && d.lastSeen() != t.Site
	t.questionArrival(d, a)
}

// depart leaves a forwarding record, and fences the replicas, which stay as a standby unless the desktop is deleted.
func (t *txn) depart(d *Desktop, a *Attempt) {
	if d.Deletion != nil {
		d.vacate()
		d.Purged = a.Epoch
	}
	t.noteLeaver(d, a)
	d.part(a)
	left := d.Descent()
	d.Presence, d.Site, d.Epoch, d.History = Away, a.To.Site(), a.Epoch, History{}
	t.trace(d, left)
	d.Term = store.Term{Epoch: d.Highest, Index: t.Index}
	t.feed(d, a.Epoch)
	d.Worth, d.Valued, d.Shunned = Likely, t.now, nil
}

// Bar makes sure that an attempt this site has not accepted never will be (S3).
type Bar struct {
	Name  string
	Epoch cluster.Epoch
}

func (c Bar) apply(t *txn) error {
	return t.edit(c.Name, func(d *Desktop) error {
		d.Highest = max(d.Highest, c.Epoch)
		return nil
	})
}

// Forget drops a MOVED verdict that its source has confirmed (S3).
type Forget struct {
	Name  string
	Epoch cluster.Epoch
}

func (c Forget) apply(t *txn) error {
	return t.edit(c.Name, func(d *Desktop) error {
		d.Owed = slices.DeleteFunc(d.Owed, func(o Owed) bool { return o.Epoch == c.Epoch })
		return nil
	})
}

// Verdict says how the inbound attempt of the given epoch ended, if that is settled.
func (d *Desktop) Verdict(epoch cluster.Epoch) (moved, settled bool) {
	moved = slices.ContainsFunc(d.Owed, func(o Owed) bool { return o.Epoch == epoch })
	return moved, d.Closed(epoch)
}

// Handed returns what goes with that verdict.
func (d *Desktop) Handed(epoch cluster.Epoch) Handed {
	if i := slices.IndexFunc(d.Owed, func(o Owed) bool { return o.Epoch == epoch }); i >= 0 {
		return d.Owed[i].Handed
	}
	return Handed{}
}

// Closed reports whether the attempt of the given epoch is not open here and never will be.
func (d *Desktop) Closed(epoch cluster.Epoch) bool {
	return d.Highest >= epoch && (d.Attempt == nil || d.Attempt.Epoch != epoch)
}
