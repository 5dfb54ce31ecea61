package auth

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/recovery"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/roster"
)

// compareWithin is how long a call waits for other sites' rosters.
const compareWithin = 2 * time.Second

var (
	errNoOtherRoster = errors.New("the folder of its keys is a copy, and it knows of no other site to ask")
	errNoLaterRoster = errors.New("the folder of its keys is a copy, and no site has answered that was not restored too")
)

// A RosterCheck holds operators back while the node's roster may have been restored with its whole site, and so list credentials that have been revoked.
type RosterCheck struct {
	Site    *site.Handle
	Members *roster.Keeper

	// RunDir is where somebody at the machine can answer for a credential.
	RunDir string

	// KeysDoubted, unless it is nil, reports whether the roster's folder may have been put back, given whether the site suspects a restore.
	KeysDoubted func(suspected bool) bool
}

// Opening is for a call by which an operator gets into desktops or the cluster, or lets others in.
func (c RosterCheck) Opening(ctx context.Context, id pki.TokenID) error {
	return c.confirm(ctx, id, right{opens: true})
}

// confirm fails if the call must wait for other sites' rosters, and those do not come.
// After a sign of a restore every order must. What may be a mere power cut holds back only openings, and only until an admin's 'site recover'.
func (c RosterCheck) confirm(ctx context.Context, id pki.TokenID, r right) error {
	if r.role == pki.Viewer {
		return nil
	}
	var others []cluster.Site
	var restored bool
	var unaided error // why no other site's roster would do
	c.Site.Do(func() {
		agent, state := c.Site.Agent, c.Site.Agent.State()
		review := state.Directory.Review
		restarted := agent.Joined() == 0 || state.Unconfirmed() && !review.Old && !review.OperatorSaidNotRestored
		early := !r.anytime && agent.Directory().SyncingNames() < recovery.StuckAfter // the replicas have yet to show any sign
		sites := func() []cluster.Site {
			return ledger.Except(c.Members.Roster().Sites(), append(state.Lost(), state.Site)...)
		}
		doubted := c.KeysDoubted != nil && c.KeysDoubted(state.Suspected())
		if restored = review.Discredited() || doubted && state.Suspected(); restored || restarted && (r.opens || early) {
			others = sites()
		}
		switch {
		case !doubted:
		case len(sites()) == 0:
			unaided = errNoOtherRoster
		case state.MayHaveForgotten() || agent.Joined() == 0 && (r.opens || !r.anytime):
			unaided = errNoLaterRoster
		}
	})
	ctx, cancel := context.WithTimeout(ctx, compareWithin)
	defer cancel()
	err := c.Members.Compare(ctx, others, restored)
	if err = cmp.Or(unaided, err); err == nil {
		return nil
	}
	trusted := filepath.Join(c.RunDir, "trust-"+id.String())
	if _, missing := os.Stat(trusted); missing == nil {
		return nil
	}
	return fault.Unavailable("%s cannot rule out that a restore has brought back revoked credentials, since %v: see 'driftdesk status', "+
		"or answer for this one by creating the file %s on each node of the site", c.Site.Agent.Self().Node, err, trusted)
}
