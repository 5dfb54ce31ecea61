package handoff

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
)

type vote uint8

const (
	undecided vote = iota
	opening
	open
	no
)

// A Peer is a replica at the destination that does not hold the desktop's memory.
// It logs OPEN or says NO, and never both (M7).
type Peer struct {
	port     ReplicaPort
	id       ID
	source   cluster.Node
	host     cluster.Member
	others   []cluster.Member // the other peer, if there is one
	vote     vote
	root     *page.Hash // asked to be sealed
	sealed   bool
	unlisted bool
	deadline clock.Time // for OPEN, once RELEASE has come
	release  *Release   // the latest, until it has been passed on to the other peer
	seconded bool       // the other peer has waited for OPEN in vain, or there is none
}

// NewPeer takes up an attempt that was opened while this daemon ran.
func NewPeer(port ReplicaPort, id ID, source cluster.Node, host cluster.Member, others ...cluster.Member) *Peer {
	return &Peer{port: port, id: id, source: source, host: host, others: others, deadline: Never, seconded: len(others) == 0}
}

// NewWitness takes up an attempt that an earlier daemon took part in, as host or as peer. That one
// may have said NO, so this one never logs OPEN, and only reports whether its disk holds it (X2).
func NewWitness(port ReplicaPort, id ID, source cluster.Node, host cluster.Member, opened bool, others ...cluster.Member) *Peer {
	p := NewPeer(port, id, source, host, others...)
	if p.vote = no; opened {
		p.vote = open
	}
	return p
}

// NewUnlisted is NewWitness for a replica whose disk may have lost OPEN. The source may
// still have it listed, so it tells the source nothing, and its votes say what it is (S1).
func NewUnlisted(port ReplicaPort, id ID, host cluster.Member, opened bool) *Peer {
	p := NewWitness(port, id, "", host, opened)
	p.unlisted = true
	return p
}

// Receive takes a message of this attempt.
func (p *Peer) Receive(now clock.Time, from cluster.Member, msg Message) {
	switch msg := msg.(type) {
	case Seal:
		if from == p.host && p.vote == undecided {
			p.root = &msg.Root
		}
	case Release:
		if from.Node != p.source {
			p.second(from)
			return
		}
		p.release, p.deadline = &msg, min(p.deadline, now.Add(OpenDeadline))
		switch p.vote {
		case undecided:
			p.port.Send(p.host.Node, msg)
		case no:
			p.sayNo()
		}
	case No:
		p.second(from)
	case Open:
		switch {
		case from != p.host:
		case p.vote == undecided && p.sealed:
			p.vote = opening
			p.port.LogOpen()
		case p.vote == open:
			p.port.Send(p.host.Node, Opened{p.id})
		}
	case Poll: // S1
		if p.vote == undecided {
			p.vote = no
		}
		if p.vote != opening {
			p.port.Send(from.Node, Vote{ID: p.id, Open: p.vote == open, Unlisted: p.unlisted})
		}
	}
}

func (p *Peer) second(from cluster.Member) {
	p.seconded = p.seconded || slices.Contains(p.others, from)
}

// Logged says that OPEN is synced here.
func (p *Peer) Logged(clock.Time) {
	p.vote = open
	p.port.Send(p.host.Node, Opened{p.id})
}

// Tick does what is due. It must also be called when the replica changes.
func (p *Peer) Tick(now clock.Time) clock.Time {
	if p.vote != undecided {
		return Never
	}
	if p.root != nil && p.port.Holds(*p.root) {
		p.root, p.sealed = nil, true
		p.port.Send(p.host.Node, Sealed{p.id})
	}
	if now < p.deadline {
		return p.deadline
	}
	switch {
	case p.seconded:
		p.vote = no
		p.sayNo()
	case p.release != nil: // one NO frees nobody, and if the other peer has failed, only this one's OPEN can end the freeze
		for _, other := range p.others {
			p.port.Send(other.Node, *p.release)
		}
		p.release = nil
	}
	return Never
}

func (p *Peer) sayNo() {
	p.port.Send(p.source, No{p.id})
	for _, other := range p.others {
		if other.Node != p.source {
			p.port.Send(other.Node, No{p.id})
		}
	}
}
