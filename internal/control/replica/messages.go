package replica

import (
	"cmp"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// A Message is any of the types below.
type Message interface{ Disk() string }

// A Session is one unbroken stream from a writer to a peer. After any loss, the writer starts a later one.
type Session struct {
	Desktop string
	Term    store.Term
	Number  uint64
}

// Disk returns the desktop's name.
func (s Session) Disk() string { return s.Desktop }

func (s Session) compare(other Session) int {
	return cmp.Or(s.Term.Compare(other.Term), cmp.Compare(s.Number, other.Number))
}

type (
	// Probe starts a session, and asks for the children of some branches of the peer's tree as it was then.
	Probe struct {
		Session
		Step     int
		Branches []hashtree.Branch
	}

	// Probed answers it.
	Probed struct {
		Session
		Step     int
		Root     page.Hash
		Children []page.Hash
		Position store.Position `cbor:",omitzero"`
	}

	// Busy says that the peer is well, and will answer a Probe later.
	Busy struct{ Session }

	// Append is the next change of a session, counted from 1. It has no position while blocks are still to be copied.
	Append struct {
		Session
		Seq      uint64
		Blocks   []store.Block `cbor:"-"` // see Cargo
		Position *store.Position
		More     bool   `cbor:",omitempty"` // as in Writer.Write
		Branch   uint64 `cbor:",omitempty"` // as in Role
	}

	// Appended says that a session is synced up to Seq.
	Appended struct {
		Session
		Seq uint64
	}

	// Broken says that the peer has missed part of a session.
	Broken struct{ Session }

	// Ask asks a peer for its position, and fences nothing. It has only its Desktop.
	Ask struct{ Session }

	// Told answers it.
	Told struct {
		Session
		Position store.Position
	}

	// Fetch asks for a block that has rotted at the sender.
	Fetch struct {
		Session // only its Desktop
		Number  page.Number
	}

	// Fetched answers it, with the block as it was at Position or later.
	Fetched struct {
		Session  // only its Desktop
		Block    store.Block
		Position store.Position
	}
)

// Receive takes a message from another node of the site.
func (r *Replica) Receive(from cluster.Member, msg Message) {
	if !r.Usable() {
		return
	}
	switch msg := msg.(type) {
	case Probe:
		r.probe(from, msg)
	case Append:
		r.follow(from, msg)
	case Probed:
		if l := r.conn(from, msg.Session); l != nil {
			l.probed(msg)
		}
	case Busy:
		if l := r.conn(from, msg.Session); l != nil {
			l.heard, l.deferred = l.now(), true
		}
	case Appended:
		if l := r.conn(from, msg.Session); l != nil {
			l.appended(msg.Seq)
		}
	case Broken:
		if l := r.conn(from, msg.Session); l != nil {
			l.restart()
		}
	case Ask:
		r.cfg.Send(from.Node, Told{msg.Session, r.lastPosition()})
	case Told:
		r.told(from.Node, msg.Position)
	case Fetch:
		r.supply(from.Node, msg)
	case Fetched:
		r.lent(msg.Block)
		r.mend(msg)
	}
}

// conn returns the conn that an answer is for, if its session lasts, and notes the answer.
func (r *Replica) conn(peer cluster.Member, s Session) *peerConn {
	if r.writer != nil {
		for _, l := range r.writer.conns {
			if l.peer.Member == peer && l.session == s {
				l.unanswered = 0
				return l
			}
		}
	}
	return nil
}
