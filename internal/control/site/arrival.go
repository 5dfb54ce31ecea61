package site

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/replica"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/policy"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// ErrChecksum means that an image is not what its source had at the pause.
var ErrChecksum = errors.New("the checksums differ")

// A party is a handoff.Destination or a handoff.Peer.
type party interface {
	Receive(now clock.Time, from cluster.Member, msg handoff.Message)
	Logged(now clock.Time)
	Tick(now clock.Time) clock.Time
}

// An arrival is an inbound attempt in which this node is a replica.
type arrival struct {
	d      *desktop
	epoch  cluster.Epoch
	listed bool
	party  party // once the replica is open

	touching *replica.Replica
	touched  bool
	vouched  bool       // it has sealed, so the source may count on it
	released clock.Time // when RELEASE first came

	image    *Image // once verified
	verified clock.Time
	ran      bool // ownership has passed to this node
}

// A request is a source's wish for an attempt, and when it first came.
type request struct {
	epoch cluster.Epoch
	since clock.Time
}

const (
	// catchUpWithin is how long a source is left without an answer while a replica catches up.
	catchUpWithin = handoff.SettleAfter / 3

	// openWithin is how long after RELEASE an attempt that has outlasted the freeze is left to end by itself.
	openWithin = 2 * handoff.OpenDeadline
)

// An Image is a desktop's state at the pause, as the destination's host has received it.
type Image struct {
	Machine guest.Control // nil for a stopped desktop
	Report  ledger.Report // with both sides' checksums
	WarmUp  time.Duration // how long after its resume the guest may still be silent

	// Warmed, unless it is nil, blocks until the resumed guest has got going, and returns when that was, or zero if it cannot tell.
	Warmed func() clock.Time

	// Settled is called when the attempt has closed. Until then the image must not be changed,
	// and the machine is the agent's. It stays so if the desktop has moved.
	Settled func(moved bool)
}

// accept opens the attempt that another site asks for (M2).
func (d *desktop) accept(from cluster.Member, p handoff.Prepare) {
	rec, w := d.record, d.writer()
	decline := func(reason any) {
		d.agent.Send(from.Node, handoff.Decline{ID: p.ID, Reason: fmt.Sprint(reason), Highest: d.record.Highest})
	}
	if d.asked.epoch != p.Epoch {
		d.asked = request{p.Epoch, d.agent.now()}
	}
	switch {
	case d.proposing || rec.Attempt != nil && rec.Attempt.Epoch >= p.Epoch:
	case rec.Attempt != nil:
		d.agent.hurry(d.name)
	case p.Epoch <= rec.Highest:
		decline(fmt.Sprintf("site %s has already seen epoch %d", d.agent.site(), rec.Highest))
	case !rec.KeptBy(d.agent.cfg.Self) || w == nil:
		decline(fmt.Sprintf("%s no longer keeps a copy of the desktop", d.agent.cfg.Self.Node))
	case p.History.GoingAhead() && d.agent.ErrIfNoneAhead(rec.Spec) != nil:
		decline(d.agent.ErrIfNoneAhead(rec.Spec))
	case w.Copying() && d.agent.now().Sub(d.asked.since) < catchUpWithin:
	case !p.Stopped && d.mayPause(d.inStep(), p.Pairs) != nil:
		d.rebuffs.noteUnready(d.agent.now())
		decline(d.mayPause(d.inStep(), p.Pairs))
	case !p.Stopped && d.agent.ErrIfCutOff(from.Node.Site(), p.History.Standbys) != nil:
		decline(d.agent.ErrIfCutOff(from.Node.Site(), p.History.Standbys))
	default:
		attempt := ledger.Attempt{
			Epoch: p.Epoch, From: from, To: d.agent.cfg.Self.Node, Replicas: d.toList(p),
			Floor: store.Position{Term: w.Term()}, Stopped: p.Stopped, History: p.History,
		}
		attempt.Paired = p.Pairs && !p.Stopped && d.agent.ledger.Pairs(rec, len(attempt.Replicas))
		d.proposing = true
		d.agent.Propose(ledger.Accept{Name: d.name, ID: p.DesktopID, Attempt: attempt}, func(err error) {
			if d.proposing = false; err != nil && d.arrival == nil {
				decline(err)
			}
			if errors.Is(err, ledger.ErrFull) {
				d.rebuffs.full = d.agent.now()
			}
			d.reconcile()
		})
	}
}

// Hindrance says what keeps this node from taking in a desktop's disk, if that is known.
func (a *Agent) Hindrance(name string) error {
	self := a.cfg.Self.Node
	switch err := cmp.Or(a.failing[name], a.member.DiskError()); {
	case errors.Is(err, syscall.ENOSPC), err == nil && a.space.Short():
		return fmt.Errorf("the disk of %s is full; free some space at its site", self)
	case err != nil:
		return fmt.Errorf("%s cannot write to its disk: %w", self, err)
	case !a.Current():
		return fmt.Errorf("%s is not in touch with a majority of its site", self)
	}
	return nil
}

// mayPause says why this node may not be a host in a pause for a cutover onto the given replicas, if it may not. The first is the new host.
func (d *desktop) mayPause(replicas []cluster.Member, sourcePairs bool) error {
	return cmp.Or(d.agent.Steady(), d.agent.ledger.Shortfall(d.record, replicas[0].Node, ledger.NodesOf(replicas), sourcePairs))
}

// receive takes a message of the attempt. One that has outlasted the freeze, and has not been logged here, is polled at once (S1).
func (v *arrival) receive(from cluster.Member, msg handoff.Message) {
	now := v.d.agent.now()
	if _, sealed := msg.(handoff.Sealed); sealed && v.d.record.KeptBy(v.d.agent.cfg.Self) && (v.d.writer() == nil || !v.d.writer().Level(from)) {
		return // M4; the peer is asked again
	}
	v.party.Receive(now, from, msg)
	if release, ok := msg.(handoff.Release); ok && v.d.held.Replica() != nil && v.d.held.Replica().Stamp().Opened != v.epoch {
		if v.released = cmp.Or(v.released, now); release.Paused > handoff.MaxFreeze && now.Sub(v.released) > openWithin {
			v.d.agent.hurry(v.d.name)
		}
	}
}

// Verified hands over the image of an attempt. If its checksums match the source's, READY follows (M4).
// After an error the attempt is declined, and the image stays the caller's.
func (a *Agent) Verified(name string, epoch cluster.Epoch, image *Image) error {
	d := a.desktops[name]
	if d == nil || d.destination(epoch) == nil {
		return fmt.Errorf("attempt %d is not open at %s", epoch, a.cfg.Self.Node)
	}
	defer d.reconcile()
	source, here := image.Report.Source, image.Report.Destination
	var err error
	switch {
	case source.Memory != here.Memory:
		err = fmt.Errorf("%w: the memory's is %s at the source but %s at %s", ErrChecksum, source.Memory.Short(), here.Memory.Short(), a.cfg.Self.Node)
	case source.Disk != here.Disk:
		err = fmt.Errorf("%w: the disk's is %s at the source but %s at %s", ErrChecksum, source.Disk.Short(), here.Disk.Short(), a.cfg.Self.Node)
	case (image.Machine == nil) != d.record.Attempt.Stopped || image.Machine != nil && image.Machine.Exited():
		err = fmt.Errorf("%s has no process for the desktop", a.cfg.Self.Node)
	case !d.destination(epoch).Verified(a.now(), source.Disk):
		return fmt.Errorf("attempt %d is over at %s", epoch, a.cfg.Self.Node)
	}
	if err != nil {
		d.log.Error("declined an attempt", "epoch", epoch, "error", err)
		d.destination(epoch).Decline(err.Error())
		return err
	}
	if d.arrival.image, d.arrival.verified = image, a.now(); image.Machine != nil {
		d.bind(image.Machine, epoch)
	}
	return nil
}

func (d *desktop) destination(epoch cluster.Epoch) *handoff.Destination {
	if v := d.arrival; v != nil && v.epoch == epoch && !d.record.Attempt.Revoked {
		destination, _ := v.party.(*handoff.Destination)
		return destination
	}
	return nil
}

// tellsMoved reports whether to answer a RELEASE with MOVED now. A round trip of them is still on its way when the attempt closes, and no freeze waits for the answer.
func (d *desktop) tellsMoved() bool {
	now := d.agent.now()
	if d.toldMoved != 0 && now.Sub(d.toldMoved) < handoff.OpenDeadline {
		return false
	}
	d.toldMoved = now
	return true
}

// arrived reports whether ownership has passed to this node in an attempt that its ledger has yet to close.
func (d *desktop) arrived() bool {
	v, a := d.arrival, d.record.Attempt
	return v != nil && v.ran && a != nil && a.Epoch == v.epoch && !a.Revoked
}

// sealed reports whether the standby is the image of an attempt, or may be that of an earlier daemon's.
func (d *desktop) sealed() bool {
	return d.arrival != nil && (d.arrival.image != nil || d.record.Attempt.Index < d.agent.joined)
}

func (d *desktop) syncArrival() {
	a, self := d.record.Attempt, d.agent.cfg.Self
	if v := d.arrival; v != nil && d.record.Closed(v.epoch) {
		if d.arrival = nil; d.record.Epoch != v.epoch {
			d.agent.vitals.monitor.Doubt()
		}
		v.settle()
	}
	if !a.Inbound() || !slices.Contains(ledger.NodesOf(a.Replicas), self.Node) {
		return
	}
	if d.arrival == nil {
		d.arrival = &arrival{d: d, epoch: a.Epoch}
		if d.held.Replica() != nil {
			d.held.Replica().Check() // a desktop that arrived on files which have been put back would reboot
		}
		// A process that an earlier daemon resumed shows that ownership passed to it.
		if m := d.machine; m != nil && m.Epoch() == a.Epoch && !m.Paused() {
			d.arrival.ran = true
			d.agent.Propose(ledger.Close{Name: d.name, Epoch: a.Epoch, Moved: true}, nil)
		}
	}
	v := d.arrival
	if listed := slices.Contains(a.Replicas, self); listed != v.listed || d.held.Replica() == nil || !d.held.Replica().Usable() {
		v.listed, v.party = listed, nil
	}
	if v.party == nil && d.held.Replica() != nil && d.held.Replica().Usable() && !d.held.Replica().Resuming() {
		v.party = v.join(a)
	}
	if destination, ok := v.party.(*handoff.Destination); ok && v.image != nil && !v.ran && d.machine == nil && !a.Stopped {
		destination.Decline(fmt.Sprintf("%s lost the desktop's process", self.Node))
	}
	if v.party != nil {
		d.wake(v.party.Tick(d.agent.now()))
	}
}

func (v *arrival) join(a *ledger.Attempt) party {
	d := v.d
	id, source, host := handoff.ID{Desktop: d.name, Epoch: a.Epoch}, a.From.Node, a.Replicas[0]
	opened := d.held.Replica().Stamp().Opened == a.Epoch || v.ran // on its peers' OPEN, ahead of its own (M6)
	others := slices.DeleteFunc(slices.Clone(a.Replicas[1:]), func(m cluster.Member) bool { return m.Node == d.agent.cfg.Self.Node })
	switch {
	case !v.listed:
		return handoff.NewUnlisted(v, id, host, opened)
	case a.Index < d.agent.joined || v.ran:
		return handoff.NewWitness(v, id, source, host, opened, others...)
	case host == d.agent.cfg.Self:
		return handoff.NewDestination(d.agent.now(), v, id, source, a.Replicas, a.Paired)
	}
	return handoff.NewPeer(v, id, source, host, others...)
}

// settle follows the verdict (S2). After MOVED the process is resumed, if it has not been, as any owner's is.
func (v *arrival) settle() {
	d, image := v.d, v.image
	if image == nil {
		return
	}
	moved := v.ran || d.record.Presence == ledger.Resident && d.record.Epoch == v.epoch
	switch {
	case moved && !v.ran:
		v.report(v.verified, d.agent.now())
	case !moved && d.machine != nil && d.machine == image.Machine:
		d.machine.Lease(0)
		d.machine.SetEpoch(0)
		d.machine = nil
	}
	image.Settled(moved)
}

// report closes the attempt as MOVED, with the move's figures. Those of a guest that waits for the node's lease, or has to get going, follow once it runs.
func (v *arrival) report(frozeAt, resumed clock.Time) {
	d, report := v.d, v.image.Report
	handed := ledger.Handed{Root: report.Source.Disk, At: d.agent.cfg.Loop.Wall().Add(frozeAt.Sub(d.agent.now())).UnixNano()}
	closing := ledger.Close{Name: d.name, Epoch: v.epoch, Moved: true, Handed: handed}
	why := d.whyPaused() // while the record still has the old host
	var warmed clock.Time
	measure := func() {
		pause := max(warmed, resumed).Sub(frozeAt)
		report.Freeze, closing.Report = max(pause, report.Freeze), &report // the source has told of its longest stop to save devices
		d.log.Info("arrived", "epoch", v.epoch, "freeze", report.Freeze)
		d.agent.Propose(closing, nil)
		if resumed.Sub(frozeAt) > handoff.MaxFreeze {
			d.stalled(pause, why)
		} else {
			d.stalled(pause, "its emulator was slow to get it going after a move")
		}
	}
	if v.image.Warmed == nil && !d.leaseEnded() {
		measure()
		return
	}
	closing.Report = &ledger.Report{Source: report.Source, Destination: report.Destination}
	d.agent.Propose(closing, nil)
	warmUp := measure
	if v.image.Warmed != nil {
		warmUp = func() { d.agent.cfg.Loop.Go(func() { warmed = v.image.Warmed() }, measure) }
	}
	if d.leaseEnded() {
		d.onLease = func() { resumed = d.agent.now(); warmUp() }
	} else {
		warmUp()
	}
}

// The methods below make an arrival a handoff.DestinationPort.

func (v *arrival) Send(to cluster.Node, msg any) { v.d.agent.Send(to, v.testify(msg)) }
func (v *arrival) LeaseEnd() clock.Time          { return v.d.agent.lease }
func (v *arrival) WarmUp() time.Duration         { return v.image.WarmUp }

func (v *arrival) Spared(m cluster.Member) bool {
	state, rec := v.d.agent.ledger, v.d.record
	return state.Ailing(m.Node) && (v.image.Machine == nil || state.Relieving(rec))
}

// Holds first syncs, even with nothing to write. A disk that has stalled then holds
// back READY, which costs an attempt, rather than OPEN, which would cost the promise.
func (v *arrival) Holds(root page.Hash) bool {
	if r := v.d.held.Replica(); v.touching != r {
		v.touching, v.touched = r, false
		r.Touch(func() { v.touched = v.touching == r })
	}
	holds := v.touched && v.d.held.Replica().Holds(root) && (v.vouched || !v.d.agent.steadiness.ending)
	v.vouched = v.vouched || holds
	return holds
}

func (v *arrival) LogOpen() {
	party := v.party
	v.d.held.Replica().LogOpen(v.epoch, func() {
		if v.d.arrival == v && v.party == party {
			party.Logged(v.d.agent.now())
		}
	})
}

func (v *arrival) Run(frozeAt clock.Time) {
	v.ran, v.d.resumed = true, 0
	v.d.reconcile()
	v.report(frozeAt, cmp.Or(v.d.resumed, v.d.agent.now()))
}

// ErrIfNoneAhead says why the site does not take a desktop that nobody has asked for.
func (a *Agent) ErrIfNoneAhead(spec ledger.Spec) error {
	if err := a.ledger.ErrIfNoneAhead(); err != nil || policy.RoomAhead(a.ledger.RoomAfter(spec)) {
		return err
	}
	return fmt.Errorf("site %s keeps the rest of its memory for requested moves and a failover", a.site())
}
