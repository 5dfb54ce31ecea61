package node

import (
	"context"
	"fmt"

	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/roster"
)

// loadIdentity reads the node's keys and its roster.
func (n *node) loadKeys() (err error) {
	if n.identity, err = pki.LoadIdentity(n.cfg.Identity); err != nil {
		return fmt.Errorf("read the keys that 'driftdesk init' or 'driftdesk join' makes: %w", err)
	}
	if n.identity.Node() != n.cfg.Name {
		return fmt.Errorf("the keys in %s are those of node %s, not %s", n.cfg.Identity, n.identity.Node(), n.cfg.Name)
	}
	return nil
}

func (n *node) loadIdentity() (err error) {
	if err := n.loadKeys(); err != nil {
		return err
	}
	if n.book, err = roster.Open(n.cfg.Identity, n.identity.Trust()); err != nil {
		return err
	}
	if n.roster = n.book.Roster(); n.roster.Removed(n.cfg.Name) {
		return site.ErrRemoved
	}
	return nil
}

// followRoster passes the roster's changes on to the agent, until ctx ends.
func (n *node) followRoster(ctx context.Context) error {
	for {
		view := n.book.View()
		if view.Members[n.cfg.Name].DatagramKey != n.identity.DatagramKey() {
			return fmt.Errorf("another machine joined as %s first, through another signer: clear this one, and join it under a new name", n.cfg.Name)
		}
		if len(n.roster.Founders(n.cfg.Name.Site())) == 0 {
			n.log.Info("waiting for this site to have three nodes", "nodes", view.Nodes(n.cfg.Name.Site()))
		}
		n.site.Do(n.site.Agent.RosterChanged)
		n.mover.ReviewAll()
		select {
		case <-view.Stale:
		case <-ctx.Done():
			return nil
		}
	}
}
