package handoff

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
)

// A ReplicaPort is what any of the destination's replicas does for its state machine.
type ReplicaPort interface {
	Sender

	// Holds reports whether the replica has synced exactly the disk with the given root.
	Holds(root page.Hash) bool

	// LogOpen syncs OPEN, and then calls the state machine's Logged.
	LogOpen()
}

// A DestinationPort is what the destination's host does for its Destination.
type DestinationPort interface {
	ReplicaPort

	// LeaseEnd returns when the held process's lease ends.
	LeaseEnd() clock.Time

	// Spared reports whether READY may go without a peer, which is ailing, if the other has sealed.
	Spared(cluster.Member) bool

	// WarmUp returns how long after its resume the guest may still be silent.
	WarmUp() time.Duration

	// Run resumes the desktop and closes the attempt as MOVED. The desktop was paused no sooner than frozeAt.
	Run(frozeAt clock.Time)
}

const slowPair = "the destination's two replicas did not both log the cutover in time"

type destinationPhase uint8

const (
	receiving destinationPhase = iota
	sealing
	ready
	asking
	logging
	running
	declined // has said NO, or will when asked
)

// A Destination is the host that an attempt leads to, from M2 until its ledger closes the attempt.
type Destination struct {
	port     DestinationPort
	id       ID
	source   cluster.Node
	replicas []cluster.Member
	paired   bool
	phase    destinationPhase
	reason   string           // for declining
	root     page.Hash        // of the disk at the pause
	unsealed []cluster.Member // the peers that have not confirmed it
	unopened []cluster.Member // the peers that have not logged OPEN
	accepted clock.Time       // no PREPARED left sooner
	remind   clock.Time       // when PREPARED is next repeated
	frozeAt  clock.Time       // estimated
	repeat   repeater

	// How long sealing took here, and at the slowest peer that READY waited for. After one fault, OPEN needs a sync at each.
	ownSync, peerSync time.Duration
	synced            bool // here
}

// NewDestination takes up an attempt that this daemon accepted.
func NewDestination(now clock.Time, port DestinationPort, id ID, source cluster.Node, replicas []cluster.Member, paired bool) *Destination {
	d := &Destination{port: port, id: id, source: source, replicas: replicas, paired: paired, accepted: now}
	d.sendPrepared(now)
	return d
}

func (d *Destination) sendPrepared(now clock.Time) {
	d.remind = now.Add(datingRepeat)
	d.port.Send(d.source, Prepared{ID: d.id, Replicas: d.replicas, Paired: d.paired, Since: now.Sub(d.accepted)})
}

// Verified says that memory matches the source's checksum, and gives the source's checksum of the disk.
// If it reports true, neither may be changed until the attempt is closed.
func (d *Destination) Verified(now clock.Time, root page.Hash) bool {
	if d.phase != receiving {
		return false
	}
	d.phase, d.root = sealing, root
	d.unsealed, d.unopened = slices.Clone(d.replicas[1:]), slices.Clone(d.replicas[1:])
	d.repeat.start(now)
	return true
}

// Decline gives the attempt up, unless OPEN is being logged here. A pair's host may until it runs (P1).
func (d *Destination) Decline(reason string) {
	if d.phase < logging || d.phase == logging && d.paired {
		d.phase, d.reason = declined, reason
		d.port.Send(d.source, Decline{ID: d.id, Reason: reason})
	}
}

// Receive takes a message of this attempt.
func (d *Destination) Receive(now clock.Time, from cluster.Member, msg Message) {
	peer := slices.Contains(d.replicas[1:], from)
	switch msg := msg.(type) {
	case Prepare:
		if d.phase == declined {
			d.port.Send(d.source, Decline{ID: d.id, Reason: d.reason})
		} else {
			d.sendPrepared(now)
		}
	case Sealed:
		if d.phase == sealing && slices.Contains(d.unsealed, from) && (len(d.unsealed) == len(d.replicas)-1 || !d.port.Spared(from)) {
			d.peerSync = now.Sub(d.repeat.first)
		}
		d.unsealed = slices.DeleteFunc(d.unsealed, func(m cluster.Member) bool { return m == from })
	case Release: // M6
		if d.phase == declined && d.paired {
			d.port.Send(d.source, No{d.id})
		}
		if d.phase == ready {
			// Both bounds hold however long RELEASE took, or its sender stood still.
			// A stall of this node as it sent PREPARED or READY slackens only one of them.
			d.phase, d.frozeAt = asking, max(d.accepted.Add(msg.Notice), d.repeat.first.Add(-msg.Lead))
			d.repeat.start(now)
		}
	case Opened: // M6
		if !peer || d.phase != asking && d.phase != logging {
			return
		}
		if d.phase == asking {
			d.phase = logging
			d.port.LogOpen()
		}
		if d.unopened = slices.DeleteFunc(d.unopened, func(m cluster.Member) bool { return m == from }); len(d.replicas)-len(d.unopened) > 2 {
			d.Logged(now)
		}
	case Poll: // S1
		d.Decline("the destination's ledger stopped waiting for the last delta")
		if d.phase != logging {
			d.port.Send(from.Node, Vote{ID: d.id, Open: d.phase == running})
		}
	}
}

// Logged says that OPEN is synced here, or at two peers.
func (d *Destination) Logged(clock.Time) {
	if d.phase == logging {
		d.phase = running
		d.port.Run(d.frozeAt)
	}
}

// Tick does what is due. It must also be called when the lease or the replica changes.
func (d *Destination) Tick(now clock.Time) clock.Time {
	if d.phase == receiving && d.remind <= d.accepted.Add(SettleAfter) {
		if now >= d.remind {
			d.sendPrepared(now)
		}
		return d.remind
	}
	if d.phase == sealing && d.sealed(now) && d.port.LeaseEnd().Sub(now) >= MinLease { // M4
		d.phase = ready
		d.repeat.start(now)
	}
	giveUp := Never
	if (d.phase == asking || d.phase == logging) && d.paired { // P1
		if giveUp = d.repeat.first.Add(d.openWithin()); now >= giveUp {
			d.Decline(slowPair)
			d.port.Send(d.source, No{d.id})
		}
	}
	if d.phase < sealing || d.phase > logging {
		return Never
	}
	if d.repeat.due(now, quickRepeat) {
		for _, peer := range d.unsealed {
			d.port.Send(peer.Node, Seal{d.id, d.root})
		}
		switch d.phase {
		case ready:
			d.port.Send(d.source, Ready{d.id, d.afterRelease(), d.port.WarmUp()})
		case asking, logging:
			for _, peer := range d.unopened {
				d.port.Send(peer.Node, Open{d.id})
			}
		}
	}
	return min(d.repeat.next, giveUp)
}

// openWithin is how long a pair's host waits for OPEN to be logged at both.
func (d *Destination) openWithin() time.Duration { return OpenDeadline + d.peerSync + d.ownSync }

// afterRelease returns how long the freeze may last once RELEASE has come, whichever way it ends.
func (d *Destination) afterRelease() time.Duration {
	arriving := d.ownSync + d.peerSync + d.port.WarmUp()
	if d.paired {
		return max(arriving, d.openWithin()+withdrawTime)
	}
	return arriving
}

// sealed reports whether this host and a peer have synced the disk, and any other peer has too or is spared.
func (d *Destination) sealed(now clock.Time) bool {
	if !d.port.Holds(d.root) {
		return false
	}
	if !d.synced {
		d.synced, d.ownSync = true, now.Sub(d.repeat.first)
	}
	awaited := func(m cluster.Member) bool { return !d.port.Spared(m) }
	return len(d.unsealed) < len(d.replicas)-1 && !slices.ContainsFunc(d.unsealed, awaited)
}
