package site

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// KeepMatch is ReportMatch, and calls kept once the match no longer depends on this daemon, or never will.
func (a *Agent) KeepMatch(c ledger.Match, kept func()) {
	a.ReportMatch(c)
	a.Propose(ledger.KeepMatch(c), func(error) { kept() })
}

// answerFromLedger answers an AskMatch in its source's place, if it can, and reports whether it has.
func (m *matches) answerFromLedger(msg any) bool {
	ask, ok := msg.(AskMatch)
	if ok = ok && slices.Contains(m.node.State().Matches, ask.Match); ok {
		m.node.Send(ask.From, Matched{Match: ask.Match})
	}
	return ok
}
