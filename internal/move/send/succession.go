package send

import (
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// Falling asleep and waking each begin an epoch, which has senders of its own. Neither changes a standby, so each sender takes
// over its predecessor's mirror. Otherwise it would have to ask the keeper again, ahead of all other copies, and a move would until then be sized as a first visit.
// The pages that keep changing are remembered too, since most sleeps are breaks, after which those are written again.

// predecessors are the senders that a desktop had before an epoch.
type predecessors struct {
	epoch   cluster.Epoch
	senders map[target]*sender
}

// successions has them for each desktop that is falling asleep or waking on this node, until its epoch has started.
type successions map[string]predecessors

// follow takes a record, with any senders that it has just ended. It returns those whose successors are to be made now.
func (all successions) follow(record *ledger.Desktop, self cluster.Member, ended map[target]*sender) map[target]*sender {
	p := all[record.Name]
	if delete(all, record.Name); len(ended) > 0 {
		p = predecessors{senders: ended}
	}
	if record.Save != nil {
		p.epoch = record.Epoch
	}
	switch {
	case p.senders == nil || p.epoch != record.Epoch || !record.HostedBy(self):
		return nil
	case !record.Started:
		all[record.Name] = p
		return nil
	}
	return p.senders
}

// succeed takes over from any predecessor, once that has ended. Like any mirror, its own is checked as a session opens.
func (s *sender) succeed() {
	p := s.predecessor
	if s.predecessor = nil; p == nil || s.to.diskOnly || s.mirror.Local() {
		return
	}
	select {
	case <-p.ended:
		if s.source.TakeHeat(p.source); p.mirror.Known() {
			s.mirror = s.source.Mirror(s.to.site, p.mirror.Held())
		}
	case <-s.ctx.Done():
	}
}
