package site

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/port"
)

// A source audits a desktop's memory after it has left, and so tells the site that now has the move's record.

const (
	mismatchHops   = 4 // sites that the desktop may have gone on through
	mismatchRepeat = 24 * time.Hour
)

type (
	// Mismatch carries the source's word, which sites pass on towards the desktop.
	Mismatch struct {
		ledger.Mismatch
		From cluster.Node
		Hops int
	}

	// MismatchHeard says that it is in the desktop's ledger.
	MismatchHeard struct{ ledger.Mismatch }
)

// ReportMismatch repeats the news until it is recorded, for as long as this daemon runs and its alarm would last.
func (a *Agent) ReportMismatch(c ledger.Mismatch) {
	if a.mismatches == nil {
		a.mismatches = map[ledger.Mismatch]bool{}
	}
	a.mismatches[c] = true
	began := a.now()
	var repeat func()
	repeat = func() {
		if waited := a.now().Sub(began); waited > mismatchRepeat {
			delete(a.mismatches, c)
		} else if a.mismatches[c] {
			a.mismatched(Mismatch{Mismatch: c, From: a.cfg.Self.Node})
			a.cfg.Loop.After(max(waited/8, port.Repeat), repeat)
		}
	}
	repeat()
}

func (a *Agent) mismatched(m Mismatch) {
	switch rec := a.ledger.Desktop(m.Name); {
	case rec.Presence == ledger.Resident:
		port.ProposeOnce(a.node, m.Mismatch, func(err error) {
			if err == nil {
				a.Send(m.From, MismatchHeard{m.Mismatch})
			}
		})
	case rec.Presence == ledger.Away && m.Hops < mismatchHops:
		m.Hops++
		a.node.SendSite(rec.Site, a.cfg.Rand.IntN(1<<16), m)
	}
}
