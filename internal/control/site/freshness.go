package site

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/control/consensus"
)

const readersPoll = 5 * time.Millisecond

// A reader waits for a lease that was asked for after it came. The ledger then has all that any node's had at that time, and no disk was waited for.
type reader struct {
	lease clock.Time
	done  func(fresh bool)
}

// refresh calls done once this node's ledger is as new as any node's is now, or with false once the node has no lease.
func (a *Agent) refresh(done func(fresh bool)) {
	if a.readers = append(a.readers, reader{a.now().Add(consensus.Lease), done}); len(a.readers) == 1 {
		a.member.Renew()
		a.cfg.Loop.After(0, a.serveReaders)
	}
}

// Confirm calls done with true once any desktop that may have a successor by now has lost its lease here, even if this node's clock has stood still.
func (a *Agent) Confirm(done func(bool)) { a.voucher.Confirm(done) }

// serveReaders answers those that it can. One renewal at a time serves all the others.
func (a *Agent) serveReaders() {
	current := a.Current()
	count := slices.IndexFunc(a.readers, func(r reader) bool { return current && r.lease > a.lease })
	if count < 0 {
		count = len(a.readers)
	}
	served := a.readers[:count]
	if a.readers = a.readers[count:]; len(a.readers) > 0 {
		a.cfg.Loop.After(readersPoll, a.serveReaders)
		if count > 0 {
			a.member.Renew()
		}
	}
	for _, r := range served {
		r.done(current)
	}
}
