package site

import (
	"fmt"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/consensus"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// A daemon whose ledger is Outdated joins it, which upgrades it once all of the site's nodes have. Until then it is dormant:
// it votes and judges the other nodes, so that one which never returns can be declared lost. To all else it has not joined.

// Dormant reports whether that is so, and the node holds a lease.
func (a *Agent) Dormant() bool { return a.awaitsUpgrade() && a.now() < a.lease }

func (a *Agent) awaitsUpgrade() bool {
	return a.ledger.Joined() != 0 && a.ledger.Outdated() && !a.ledger.LockedOut(a.cfg.Self.Node) && !a.standing.Retired()
}

// ErrIfOutdated says why no desktop or copy may pass between this site and another, if the ledger of either is Outdated.
func (a *Agent) ErrIfOutdated(other cluster.Site) error {
	if a.awaitsUpgrade() {
		return a.ledger.ErrIfOutdated()
	} else if a.siteLeases.Behind(other) {
		return fmt.Errorf("the ledger of site %s is older than protocol version %d, so site %s exchanges no desktop, copy or lease with it: "+
			"upgrade all of its nodes, or declare lost those that will not return", other, ledger.OldestServed, a.site())
	}
	return nil
}

// refusesToStart ends a daemon that would leave running desktops paused for an Outdated ledger. It has changed nothing, so the last one can be put back.
func (a *Agent) refusesToStart() bool {
	if len(a.cfg.Adopted) == 0 || a.ledger.Joined() != 0 || len(a.ledger.Nodes) == 0 || !a.ledger.Outdated() {
		return false
	}
	a.cfg.Failed(errTooOld(a.ledger.State))
	return true
}

// ErrIfUnservable says why a daemon of this release would refuse the ledger in a data folder, which a daemon may be using. It blocks.
func ErrIfUnservable(fs vfs.FS, dir string, node cluster.Node, hosting bool) error {
	l := ledger.New(ledger.Config{Self: cluster.Member{Node: node}, Changed: func([]string) {}})
	if err := consensus.Replay(fs, LedgerPath(dir), l); err != nil || !hosting || len(l.Nodes) == 0 || !l.Outdated() {
		return err
	}
	return errTooOld(l.State)
}

func errTooOld(s *ledger.State) error {
	return fmt.Errorf("desktops run on this node, and the ledger of site %s is in protocol version %d, which this release only replays: "+
		"put the previous release back, and finish the upgrade to version %d first, or else restart this machine", s.Site, s.Version, ledger.OldestServed)
}
