package api

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// namesakes is what the sites know of all the users who have had one name.
type namesakes struct {
	user     string
	desktops []*apiv1.Desktop // deleted ones too
	recorded []*apiv1.Token
	silent   []string
	bereaved bool   // some site has been lost, and its desktops may yet be recovered
	unseen   bool   // the user has a desktop at a site that is silent or lost
	former   uint64 // the latest generation from which a desktop has been taken
}

func (s *server) namesakes(ctx context.Context, user string) namesakes {
	found := s.listAs(ctx, s.sites(), &apiv1.ListDesktopsRequest{User: user, WithTokens: true, WithDeleted: true})
	dropInvented(s.Roster, user, found)
	silent, lost := found.GetUnreachableSites(), texts(s.lostSites())
	unseen := slices.ContainsFunc(found.GetUserSites(), func(site string) bool { return slices.Contains(silent, site) || slices.Contains(lost, site) })
	return namesakes{user, found.GetDesktops(), found.GetTokens(), silent, len(lost) > 0, unseen, found.GetFormerUserGeneration()}
}

// present returns the generation of each desktop that is in use, but for the named one.
func (n namesakes) present(except string) (generations []uint64) {
	for _, d := range n.desktops {
		if d.GetDeletion() == nil && d.GetName() != except {
			generations = append(generations, d.GetUserGeneration())
		}
	}
	return generations
}

// succeeded reports whether the name has gone to someone other than the user of a desktop that has come back.
func (n namesakes) succeeded(d *ledger.Desktop) bool {
	if others := n.present(d.Name); len(others) > 0 {
		return !slices.Contains(others, d.Generation)
	}
	return slices.ContainsFunc(n.desktops, func(deleted *apiv1.Desktop) bool { return deleted.GetUserGeneration() > d.Generation })
}

// latest returns the last generation that has left a trace.
func (n namesakes) latest() (generation uint64) {
	for _, d := range n.desktops {
		generation = max(generation, d.GetUserGeneration())
	}
	for _, t := range n.recorded {
		generation = max(generation, t.GetUserGeneration())
	}
	return generation
}

// generationFor says who is meant when d is given to the name. A user lasts for as long as they have a desktop. After that the name
// means a newcomer, unless the operator says that it is the same user, or the order only undoes the one that took d from them.
func (n namesakes) generationFor(d *ledger.Desktop, same bool, now time.Time) uint64 {
	n.desktops = slices.DeleteFunc(slices.Clone(n.desktops), func(other *apiv1.Desktop) bool { return other.GetName() == d.Name })
	latest, present := n.latest(), n.present(d.Name)
	switch {
	case same && len(n.desktops)+len(n.recorded) > 0:
		return latest
	case d.User == n.user:
		return d.Generation
	case len(present) > 0:
		return slices.Max(present)
	case n.unseen && len(n.liveTokens(latest)) > 0:
		return latest
	}
	if was := d.Predecessor; was.User == n.user {
		if was.Generation == latest && len(n.liveTokens(latest)) > 0 { // a user who was removed has none
			return latest
		}
		latest = max(latest, was.Generation)
	}
	latest = max(latest, n.former)
	if len(n.silent) > 0 || n.bereaved { // so there may be later ones
		return max(latest+1, uint64(now.Unix()))
	}
	return latest + 1
}

// withoutLapsed leaves out the recorded tokens that are older than all which the user's desktops list. They may be a leaver's:
// a desktop keeps its generation if it is restored for its files, and gets that of all earlier users at a site in protocol version 4.
func (n namesakes) withoutLapsed() namesakes {
	if n.unseen || len(n.present("")) == 0 {
		return n
	}
	var listed []*apiv1.Token
	for _, d := range n.desktops {
		listed = append(listed, d.GetTokens()...)
	}
	n.recorded = slices.DeleteFunc(slices.Clone(n.recorded), func(t *apiv1.Token) bool {
		return !slices.ContainsFunc(listed, func(other *apiv1.Token) bool {
			return other.GetId() == t.GetId() || other.GetIssued().AsTime().Before(t.GetIssued().AsTime())
		})
	})
	return n
}

// liveTokens returns those of one generation, oldest first.
func (n namesakes) liveTokens(generation uint64) []*apiv1.Token {
	all := slices.Clone(n.recorded)
	for _, d := range n.desktops {
		all = append(all, d.GetTokens()...)
	}
	theirs := map[string]bool{}
	for _, t := range all {
		theirs[t.GetId()] = theirs[t.GetId()] || t.GetUserGeneration() == generation
	}
	return slices.DeleteFunc(tokensOf(nil, all...), func(t *apiv1.Token) bool {
		return !theirs[t.GetId()] || t.GetState() != apiv1.TokenState_TOKEN_STATE_LIVE
	})
}

// give returns the command that gives a desktop to the user of one generation.
func (n namesakes) give(desktop string, generation uint64) (ledger.SetUser, error) {
	c := ledger.SetUser{Name: desktop, User: n.user, Generation: generation}
	for _, site := range n.silent {
		c.Unasked = append(c.Unasked, cluster.Site(site))
	}
	live := n.liveTokens(generation)
	for _, t := range live[max(len(live)-ledger.MaxTokens, 0):] {
		id, err := pki.ParseTokenID(t.GetId())
		if err != nil {
			return c, fmt.Errorf("user %s has a bad token: %w", n.user, err)
		}
		c.Tokens = append(c.Tokens, ledger.Token{ID: id, Issued: t.GetIssued().AsTime(), IssuedBy: t.GetIssuedBy(), Endorsement: t.GetEndorsement()})
	}
	return c, nil
}
