package site

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/outbox"
	"github.com/driftdesk/driftdesk/internal/control/port"
)

// Whichever site has a desktop asks the sources of its unverified moves, until they answer.

// firstAskedWithin is how soon after a cutover its destination asks.
const firstAskedWithin = 500 * time.Millisecond

type (
	// AskMatch goes to any node of the source's site, which passes it on. It has no answer while an audit may yet give one.
	AskMatch struct {
		ledger.Match
		Source, From cluster.Node
	}

	// Matched is that answer.
	Matched struct {
		ledger.Match
		Unknown bool
	}
)

type matches struct {
	node     *port.Node
	found    []ledger.Match  // by this daemon, until its ledger has them
	auditing map[string]int  // by desktop
	owed     map[string]bool // those of them that have come to no report yet

	wantedUntil clock.Time // by when any site that still lacks an answer will have asked
}

// Auditing says that a move of the desktop may come to ReportMatch or ReportMismatch, until done is called.
func (a *Agent) Auditing(name string) (done func()) {
	m := a.matches
	m.auditing[name]++
	m.owed[name] = true
	return func() {
		if m.auditing[name]--; m.auditing[name] == 0 {
			delete(m.auditing, name)
			delete(m.owed, name)
		}
	}
}

// Vouching reports whether a move that has left this node might stay unverified if the node stopped now.
// No site says that it has recorded an answer, but each asks until it has.
func (a *Agent) Vouching() bool {
	m, now := a.matches, a.now()
	return len(m.owed)+len(a.mismatches.unrecorded) > 0 || now < m.wantedUntil
}

// ReportMatch has this node vouch for the memory of a move that has left it.
// It calls recorded once that no longer depends on this daemon, or never will.
func (a *Agent) ReportMatch(c ledger.Match, recorded func()) {
	m := a.matches
	m.found = append(m.found, c)
	delete(m.owed, c.Name)
	m.expectQuestion(firstAskedWithin)
	m.node.Propose(ledger.KeepMatch(c), func(error) { // a ledger that is too old for it leaves no move unverified
		m.found = slices.DeleteFunc(m.found, func(f ledger.Match) bool { return f == c })
		recorded()
	})
}

func (m *matches) expectQuestion(within time.Duration) {
	m.wantedUntil = max(m.wantedUntil, m.node.Now().Add(within))
}

func (m *matches) letters(name string) (letters []outbox.Letter) {
	state := m.node.State()
	rec := state.Desktop(name)
	for _, move := range rec.UnverifiedMoves() {
		c, source := ledger.Match{Name: name, ID: rec.Spec.ID, Epoch: move.Unverified.Epoch}, move.Unverified.From
		if source != "" && !state.Vanished(source.Site()) {
			letters = append(letters, outbox.Letter{To: source.Site(), About: c, Message: AskMatch{c, source, m.node.Self.Node}})
		}
	}
	return letters
}

// receive is told which processes have yet to answer this daemon, since any may be owed an audit.
func (m *matches) receive(msg any, stragglers Stragglers) {
	switch msg := msg.(type) {
	case AskMatch:
		switch here, health := msg.Source == m.node.Self.Node, m.node.State().Nodes[msg.Source].Health; {
		case slices.Contains(m.found, msg.Match) || slices.Contains(m.node.State().Matches, msg.Match):
			m.node.Send(msg.From, Matched{Match: msg.Match})
		case !here && health != ledger.Lost && health != ledger.Absent:
			m.node.Send(msg.Source, msg)
		case m.auditing[msg.Name] == 0 && !stragglers.mayBe(msg.Name):
			m.node.Send(msg.From, Matched{Match: msg.Match, Unknown: true})
		default:
			m.expectQuestion(2*port.RepeatAtMost + firstAskedWithin) // since one may be lost
		}
	case Matched:
		if msg.Unknown {
			port.ProposeOnce(m.node, ledger.MatchUnknown(msg.Match), nil)
		} else {
			port.ProposeOnce(m.node, msg.Match, nil)
		}
	}
}
