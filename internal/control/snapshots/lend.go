package snapshots

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/archive"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

const (
	// A part has up to a MiB.
	partBlocks   = 256
	partBranches = 1024

	// loanFor is how long a snapshot stays open for the next request.
	loanFor = 10 * time.Second
)

// Haste ranks a snapshot's parts on the links between sites.
type Haste uint8

// The ranks. Their numbers are part of the protocol.
const (
	Spare   Haste = iota // only while a link has nothing better to do
	Modest               // among copies ahead, and the higher the less is left
	Soon                 // likewise, and higher
	Awaited              // by a rollback, like a move
)

// window returns how many parts of one snapshot may be on their way. One leaves half of a long link idle, which matters only if someone waits.
func (h Haste) window() int {
	if h >= Awaited {
		return 3
	}
	return 1
}

// Ship carries a part to another site in its turn on the links, or loses it, and then calls done on the loop.
type Ship func(to cluster.Node, asked AskPart, part Part, done func())

type (
	// A Ticket names one request.
	Ticket struct {
		Desktop
		Number uint64
	}

	// AskPart asks for the hashes beneath some branches of a snapshot's tree, or for some of its blocks.
	AskPart struct {
		Ticket
		Snapshot ID
		Haste    Haste             `cbor:",omitempty"`
		Left     int64             `cbor:",omitempty"` // about how many bytes are known to be lacking, these included
		Branches []hashtree.Branch `cbor:",omitempty"`
		Pages    []page.Number     `cbor:",omitempty"`
	}

	// Part answers it, with the blocks up to the first that is unsound.
	Part struct {
		Ticket
		Hashes []page.Hash   `cbor:",omitempty"`
		Blocks []store.Block `cbor:",omitempty"`
	}

	// NoPart says that the node cannot help, or has not Yet had its turn on the disk or the link.
	NoPart struct {
		Ticket
		Yet bool `cbor:",omitempty"`
	}
)

func (p Part) size() int64 {
	size := len(p.Hashes) * len(page.Hash{})
	for _, b := range p.Blocks {
		size += len(b.Hash) + len(b.Data)
	}
	return int64(size)
}

type loanKey struct {
	Desktop
	snapshot ID
	to       cluster.Node
	haste    Haste
}

// A loan is a snapshot that is open for one borrower.
type loan struct {
	reader *archive.Reader
	busy   []Ticket
	failed bool // a read has, so the reader is closed once it is idle. The next may find it mended
	used   clock.Time
}

func (l *loan) admits(q AskPart) bool {
	return len(l.busy) == 0 || l.reader != nil && !l.failed && len(l.busy) < q.Haste.window() && !slices.Contains(l.busy, q.Ticket)
}

func (s *Shelf) answered(l *loan, q AskPart) {
	l.busy, l.used = without(l.busy, []Ticket{q.Ticket}), s.node.Now()
	if l.failed && len(l.busy) == 0 {
		s.node.Loop.Go(l.reader.Close, func() {})
		l.reader, l.failed = nil, false
	}
}

func (s *Shelf) lend(to cluster.Node, q AskPart) {
	key := loanKey{q.Desktop, q.Snapshot, to, q.Haste}
	l := s.loans[key]
	if able := s.Holds(q.Desktop, q.Snapshot) && len(q.Pages) <= partBlocks && len(q.Branches) <= partBranches; !able || l != nil && !l.admits(q) {
		s.node.Send(to, NoPart{q.Ticket, able})
		return
	}
	if l == nil {
		l = new(loan)
		s.loans[key] = l
		s.node.Loop.After(loanFor, func() { s.endLoan(key) })
	}
	if l.busy = append(l.busy, q.Ticket); l.reader != nil {
		s.sendPart(to, q, l)
		return
	}
	s.Read(q.Desktop, q.Snapshot, func(r *archive.Reader, err error) {
		if l.reader = r; err == nil {
			s.sendPart(to, q, l)
		} else {
			s.answered(l, q)
			s.node.Send(to, NoPart{Ticket: q.Ticket})
		}
	})
}

func (s *Shelf) sendPart(to cluster.Node, q AskPart, l *loan) {
	part, sent := Part{Ticket: q.Ticket}, func() { s.answered(l, q) }
	var err error
	s.node.Loop.Go(func() {
		if len(q.Pages) > 0 {
			part.Blocks, err = l.reader.Get(q.Pages)
		} else {
			part.Hashes, err = l.reader.Tree().Children(q.Branches)
		}
	}, func() {
		l.failed = l.failed || err != nil
		switch s.Failed(q.Desktop, q.Snapshot, err); {
		case len(part.Blocks)+len(part.Hashes) == 0:
			s.node.Send(to, NoPart{Ticket: q.Ticket})
		case to.Site() != s.node.Site() && s.cfg.Ship != nil:
			s.sent += part.size()
			s.cfg.Ship(to, q, part, sent)
			return
		default:
			s.node.Send(to, part)
		}
		sent()
	})
}

func (s *Shelf) endLoan(key loanKey) {
	l := s.loans[key]
	if len(l.busy) > 0 || s.node.Now().Sub(l.used) < loanFor {
		s.node.Loop.After(loanFor, func() { s.endLoan(key) })
	} else if delete(s.loans, key); l.reader != nil {
		s.node.Loop.Go(l.reader.Close, func() {})
	}
}
