package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/base/alarm"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/prose"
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
		restarted := agent.Joined() == 0 || state.Unconfirmed() && !review.Old && !review.Excused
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

func (s *server) ConfirmRestore(ctx context.Context, q *apiv1.ConfirmRestoreRequest) (*apiv1.ConfirmRestoreResponse, error) {
	site, err := s.chooseSite(q.GetSite())
	switch {
	case err != nil:
		return nil, err
	case q.Restored == nil:
		return nil, fault.Invalid("say whether the site was restored")
	case site != s.self.Site():
		return atSite(ctx, s, site, noHedge, peer.ConfirmRestore, q)
	}
	answer := new(apiv1.ConfirmRestoreResponse)
	if err := s.catchUp(ctx); err != nil {
		return nil, err
	}
	if err := s.read(func(state *ledger.State) { answer.Tokens = int64(len(state.Suspicion.Tokens)) }); err != nil {
		return nil, err
	}
	return answer, s.give(ctx, s.order(ctx, ledger.Confirm{Restored: q.GetRestored()}, string(site)))
}

// errIfSuspected refuses a new site while this one has suspended tokens, or may yet, which that would be told of as live.
func (s *server) errIfSuspected(joining cluster.Site) (err error) {
	s.Site.Do(func() {
		if state := s.Site.Agent.State(); (len(state.Suspicion.Tokens) > 0 || state.MayHaveForgotten()) && len(s.Roster.Nodes(joining)) == 0 {
			err = fmt.Errorf("site %s %w", state.Site, ledger.ErrSuspected)
		}
	})
	return err
}

// suspicionAlarms says what waits for 'site confirm'. It is called on the loop.
func (s *server) suspicionAlarms(found *alarm.List) {
	state := s.Site.Agent.State()
	var held []string
	if len(state.Suspicion.Tokens) > 0 {
		held = append(held, "its users' tokens")
	}
	if state.Suspected() && s.KeysDoubted != nil && s.KeysDoubted(true) && (len(state.Directory.Sites) <= 1 || state.Suspicion.Everywhere) {
		held = append(held, "operators' credentials")
	}
	if len(held) == 0 {
		return
	}
	found.Raise(alarm.TokensSuspended, state.Site, "the site's files have been copied or have changed owner, and a restore may have undone revocations, so %s are suspended "+
		"(run 'driftdesk site confirm %s' with --restored or --not-restored)", prose.Enumerate(held), state.Site)
}
