package auth

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/recovery"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/roster"
)

// settleEvery is how often a node looks whether its roster is in doubt, and tries to end that.
const settleEvery = time.Second

// trustPrefix begins the name of a file that answers for a credential.
const trustPrefix = "trust-"

var (
	errNoOtherRoster = errors.New("the folder of its keys is a copy, and it knows of no other site to ask")
	errNoLaterRoster = errors.New("the folder of its keys is a copy, and no site has answered that was not restored too")
)

// A RosterCheck holds operators back while the node's roster may list credentials that have been revoked.
// That is so if it may have been restored with its whole site, or has been cut off from the others for a time.
type RosterCheck struct {
	Site    *site.Handle
	Members *roster.Keeper

	// RunDir is where somebody at the machine can answer for a credential.
	RunDir string

	// KeysDoubted, unless it is nil, reports whether the roster's folder may have been put back, given whether the site suspects a restore.
	KeysDoubted func(suspected bool) bool
}

// A doubt is what speaks against the roster at one moment. It outlasts the ledger's review, which datagrams can end while no roster gets through.
type doubt struct {
	others  []cluster.Site // that are not lost
	joined  bool
	restart uint64 // the ledger's era, which each restart of the whole site changes

	review    ledger.Review
	reviewing bool // that has yet to confirm the ledger
	early     bool // the replicas have yet to show any sign of a restore

	uncompared, copied bool // as roster.Keeper.Doubt has them
	keysDoubted        bool
	suspected          bool // as the ledger has these
	mayHaveForgotten   bool
}

func (c RosterCheck) doubt() (d doubt) {
	c.Site.Do(func() {
		agent, state := c.Site.Agent, c.Site.Agent.State()
		d = doubt{
			others: ledger.Except(c.Members.Roster().Sites(), append(state.Lost(), state.Site)...), joined: agent.Joined() != 0, restart: uint64(state.Witnessing.Era),
			review: state.Directory.Review, reviewing: state.Unconfirmed(), early: agent.Directory().SyncingNames() < recovery.StuckAfter,
			keysDoubted: c.KeysDoubted != nil && c.KeysDoubted(state.Suspected()), suspected: state.Suspected(), mayHaveForgotten: state.MayHaveForgotten(),
		}
	})
	d.uncompared, d.copied = c.Members.Doubt(d.restart)
	return d
}

// restored reports whether there is a sign of a restore.
func (d doubt) restored() bool {
	return d.review.Discredited() || d.keysDoubted && d.suspected || d.joined && d.uncompared && (d.copied || d.keysDoubted)
}

// holds reports whether a call must wait for a comparison. After a sign of a restore every order must.
// What may be a mere power cut holds back only openings, and only until an admin's 'site recover'.
func (d doubt) holds(r right) bool {
	excused := d.review.Old || d.review.OperatorSaidNotRestored
	reviewing := !d.joined || d.reviewing && !excused
	return d.restored() || reviewing && (r.opens || d.early && !r.anytime) || d.uncompared && !excused && r.opens
}

// unaided says why no other site's roster would do, if that is so.
func (d doubt) unaided(r right) error {
	switch {
	case !d.keysDoubted:
	case len(d.others) == 0:
		return errNoOtherRoster
	case d.mayHaveForgotten || !d.joined && (r.opens || !r.anytime):
		return errNoLaterRoster
	}
	return nil
}

// Settle ends each doubt as soon as other sites answer, so that none is left for a later cut. It returns when ctx ends.
// A roster that has no record of comparisons needs none if it is current, as a new node's is or one whose daemon has only been upgraded.
func (c RosterCheck) Settle(ctx context.Context, current bool, failed func(error)) {
	for current = current && !c.Members.HadContacts(); ctx.Err() == nil; _ = clock.Sleep(ctx, settleEvery) {
		d := c.doubt()
		if !d.joined || !d.uncompared && !d.copied {
			continue
		}
		needsNone := current && !d.reviewing && !d.restored()
		if current = false; d.uncompared && !needsNone && c.Members.Compare(ctx, d.others, d.restored()) != nil {
			continue
		}
		if err := c.Members.EndDoubt(d.restart); err != nil {
			failed(err)
		}
	}
}

// ForgetAnswers removes the files that answer for credentials. A daemon does so before it serves,
// since its roster may have gone back to before their revocation, and to before the cut that they were made for.
func ForgetAnswers(runDir string) error {
	files, err := os.ReadDir(runDir)
	for _, file := range files {
		if strings.HasPrefix(file.Name(), trustPrefix) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(runDir, file.Name())))
		}
	}
	return err
}

// AsAdmin is for a call that a helpdesk may make, and whose request asks for what only an admin may.
func (c RosterCheck) AsAdmin(ctx context.Context) error {
	return c.confirm(ctx, CallerOf(ctx).ID, right{role: pki.Admin})
}

// Opening is for a call by which an operator gets into desktops or the cluster, or lets others in.
func (c RosterCheck) Opening(ctx context.Context, id pki.TokenID) error {
	return c.confirm(ctx, id, right{opens: true})
}

// confirm fails if the call must wait for other sites' rosters, and those do not come.
// A long cut holds back all but the calls that keep a site going.
func (c RosterCheck) confirm(ctx context.Context, id pki.TokenID, r right) error {
	if r.role == pki.Viewer {
		return nil
	}
	d, self := c.doubt(), c.Site.Agent.Self().Node
	trusted := c.trustFile(id)
	_, unanswered := os.Stat(trusted)
	var err error
	if d.holds(r) {
		err = c.Members.Compare(ctx, d.others, d.restored())
	}
	if err = cmp.Or(d.unaided(r), err); err != nil && unanswered != nil {
		return fault.Unavailable("%s cannot rule out that a restore has brought back revoked credentials, since %v: see 'driftdesk status', "+
			"or answer for this one by creating the file %s on each node of the site", self, err, trusted)
	}
	if !r.needsNews() {
		return nil
	}
	return c.inTouch(ctx, id, d.others)
}

func (c RosterCheck) trustFile(id pki.TokenID) string {
	return filepath.Join(c.RunDir, trustPrefix+id.String())
}

// inTouch fails in a long cut, unless somebody has answered for the credential.
func (c RosterCheck) inTouch(ctx context.Context, id pki.TokenID, others []cluster.Site) error {
	self, trusted := c.Site.Agent.Self().Node, c.trustFile(id)
	if answered, err := os.Stat(trusted); err == nil && answered.ModTime().After(c.Members.LastInTouch(others)) { // an older file has answered for an earlier cut
		return nil
	}
	if err := c.Members.Refresh(ctx, others); err != nil {
		return fault.Unavailable("%s cannot rule out that this credential has been revoked, since %v: "+
			"wait for those, or answer for it by creating or touching the file %s on each node of the site", self, err, trusted)
	}
	return nil
}
