package api

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// One rule says who is meant by a user's name. A desktop keeps the name for its user from the order that gives it to them until it is
// deleted or taken away, or they are removed. While any desktop does, the name means that user. Otherwise it means a newcomer,
// whose generation is above all that the name has had, unless the operator asks for its last user.
// If the only such desktop is out of sight, it may have been deleted, or its user have left. Then the operator must say who is meant.

// namesakes is what the sites know of all the users who have had one name.
type namesakes struct {
	user     string
	desktops []*apiv1.Desktop // in use
	recorded []*apiv1.Token
	silent   []string
	unseen   []string // the sites, silent or lost, at which a desktop was last heard to keep the name
	latest   uint64   // of all generations
	next     uint64   // a newcomer's

	unsigned bool // a live token has been left out for want of an endorsement

	sequels ledger.Merges
}

// namesakes does not wait for the sites that are known to be silent.
func (s *server) namesakes(ctx context.Context, user string, silent ...string) namesakes {
	found := s.listUser(ctx, field.Without(s.fleet.Sites(), silent), user)
	found.UnreachableSites = append(found.UnreachableSites, silent...)
	unsigned := dropInvented(s.Roster, user, found)
	n := namesakesIn(found, user, field.Texts(s.local.LostSites()), time.Now())
	n.unsigned = unsigned
	return n
}

func namesakesIn(found *apiv1.ListDesktopsResponse, user string, lost []string, now time.Time) namesakes {
	n := namesakes{user: user, desktops: found.GetDesktops(), recorded: found.GetTokens(), silent: found.GetUnreachableSites(), latest: found.GetUserGeneration(), sequels: found.GetUserSequels()}
	absent := slices.Concat(n.silent, lost)
	for _, site := range slices.Sorted(maps.Keys(found.GetUserSites())) {
		if found.GetUserSites()[site] >= n.latest && slices.Contains(absent, site) {
			n.unseen = append(n.unseen, site)
		}
	}
	person := n.latest/ledger.PerPerson + 1
	if len(absent) > 0 { // which may know of later ones
		person = max(person, uint64(now.Unix()))
	}
	n.next = person * ledger.PerPerson
	return n
}

// keepers returns the desktops in sight that keep the name. They are one person's, even if their generations differ.
func (n namesakes) keepers() []*apiv1.Desktop {
	return slices.DeleteFunc(slices.Clone(n.desktops), (*apiv1.Desktop).GetUserLapsed)
}

func (n namesakes) kept() bool { return len(n.unseen) > 0 || len(n.keepers()) > 0 }

// last returns the generation of the name's last user.
func (n namesakes) last() uint64 {
	if keepers := n.keepers(); len(keepers) > 0 {
		return slices.Max(field.Each(keepers, (*apiv1.Desktop).GetUserGeneration))
	}
	return n.latest
}

// is reports whether a generation of the name is the tenant's own, even if they have been taken for a newcomer in between.
func (n namesakes) is(t ledger.Tenant, generation uint64) bool {
	return n.sequels.Same(t, ledger.Tenant{User: n.user, Generation: generation})
}

// succeeded reports whether the user of a generation has been removed, or their name has gone to someone else.
func (n namesakes) succeeded(generation uint64) bool {
	user := ledger.Tenant{User: n.user, Generation: generation}
	return generation < n.latest && !n.is(user, n.latest) &&
		!slices.ContainsFunc(n.keepers(), func(d *apiv1.Desktop) bool { return n.is(user, d.GetUserGeneration()) })
}

// theirs returns the desktops in sight that a new token opens.
func (n namesakes) theirs() []*apiv1.Desktop {
	return slices.DeleteFunc(slices.Clone(n.desktops), func(d *apiv1.Desktop) bool { return d.GetUserLapsed() && n.succeeded(d.GetUserGeneration()) })
}

// assign returns the command that gives d to the name. The operator asks for its last user by same, or by giving them back what was theirs.
func (n namesakes) assign(d *ledger.Desktop, same bool) (ledger.SetUser, error) {
	last := n.last()
	c := ledger.SetUser{Name: d.Name, Generation: last, Earlier: last, Back: same && n.takesBack(d)}
	theirs := n.is(d.Tenant(), last) || n.is(d.Predecessor, last)
	if !same && d.User == n.user {
		c.Presumed = d.Presumed // from protocol version 5
	}
	switch {
	case !same && !theirs && len(n.unseen) > 0 && len(n.keepers()) == 0:
		return c, fmt.Errorf("user %s was last heard to have a desktop at %s, which is silent or lost, so %w", n.user, prose.Enumerate(n.unseen), fault.ErrWhichUser)
	case !n.kept() && !same && !theirs:
		c.Generation = n.next
	case d.User == n.user && d.Generation == last && !d.Lapsed:
		if c.Earlier = d.Earlier; same && len(d.Tokens) == 0 { // they were taken for a newcomer, and are none
			c.Same = true
			return n.give(c, last, c.Earlier)
		}
	case !same && len(tokensOf(n.keepers())) == 0: // a wrong guess can be mended at any of their desktops
		for _, keeper := range n.keepers() {
			if keeper.GetUserGeneration() == last {
				c.Earlier = min(c.Earlier, keeper.GetEarlierUserGeneration())
			}
		}
	}
	return n.give(c, n.ownRecords(c.Generation)...)
}

// takesBack reports whether the name's last user can only be the desktop's own, who has been removed:
// nobody has had the name since, or they have been taken back at another desktop.
func (n namesakes) takesBack(d *ledger.Desktop) bool {
	person := d.Tenant().Generation / ledger.PerPerson
	if d.Tenant().User != n.user || d.User != "" && !d.Lapsed || person >= n.last()/ledger.PerPerson {
		return false
	}
	since := slices.Concat(field.Each(n.desktops, (*apiv1.Desktop).GetUserGeneration), field.Each(n.recorded, (*apiv1.Token).GetUserGeneration), []uint64{0})
	return len(n.silent) == 0 && !n.kept() && slices.Max(since)/ledger.PerPerson <= person || slices.ContainsFunc(n.keepers(), func(keeper *apiv1.Desktop) bool {
		return keeper.GetUserReturned() > 0 && keeper.GetUserGeneration()/ledger.PerPerson-keeper.GetUserReturned() == person-d.Returned
	})
}

// ownRecords returns the generation, if its recorded tokens are known to be its user's.
// All users from before protocol version 5 have generation 0, so only their desktops' lists tell their tokens apart.
func (n namesakes) ownRecords(generation uint64) []uint64 {
	if generation == 0 && len(n.unseen) == 0 && n.kept() {
		return nil
	}
	return []uint64{generation}
}

// restore returns the command for a desktop that has just been restored. It may be a leaver's, restored for its files.
// So it keeps the name only if another desktop does, and goes to nobody if its user has been succeeded.
func (n namesakes) restore(d *ledger.Desktop) (ledger.SetUser, error) {
	if n = n.apartFrom(d); n.succeeded(d.Generation) {
		return ledger.SetUser{Name: d.Name}, nil
	} else if !n.kept() {
		return n.give(ledger.SetUser{Name: d.Name, Generation: d.Generation, Earlier: d.Generation, Lapsed: true, Undeleted: true})
	}
	c, err := n.assign(d, false)
	c.Undeleted = true
	return c, err
}

func (n namesakes) apartFrom(d *ledger.Desktop) namesakes {
	n.desktops = slices.DeleteFunc(slices.Clone(n.desktops), func(other *apiv1.Desktop) bool { return other.GetName() == d.Name })
	return n
}

// reopen returns how a desktop that has lapsed is given back to its user by a new token. Unless they have another, it leaves their tokens behind.
func (n namesakes) reopen(d *ledger.Desktop) (ledger.SetUser, error) {
	if n.succeeded(d.Generation) {
		return ledger.SetUser{}, fmt.Errorf("desktop %s %w of that name", d.Name, ledger.ErrOtherUser)
	} else if n.kept() {
		return n.assign(d, false)
	}
	return n.give(ledger.SetUser{Name: d.Name, Generation: n.latest + 1, Earlier: n.latest + 1})
}

// liveTokens returns those that the keepers list, and those that are recorded for the generations, oldest first.
func (n namesakes) liveTokens(generations ...uint64) []*apiv1.Token {
	theirs := map[string]bool{}
	for _, t := range n.recorded {
		theirs[t.GetId()] = slices.Contains(generations, t.GetUserGeneration())
	}
	for _, t := range tokensOf(n.keepers()) {
		theirs[t.GetId()] = true
	}
	return slices.DeleteFunc(tokensOf(n.desktops, n.recorded...), func(t *apiv1.Token) bool {
		return !theirs[t.GetId()] || t.GetState() != apiv1.TokenState_TOKEN_STATE_LIVE
	})
}

// withKeepers returns some sites and those of the keepers, sorted.
func (n namesakes) withKeepers(some []string) (sites []cluster.Site) {
	for _, site := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(some, field.Each(n.keepers(), (*apiv1.Desktop).GetSite))))) {
		sites = append(sites, cluster.Site(site))
	}
	return sites
}

// give adds the user and their tokens to a command. The ledger goes on to ask the silent sites for more,
// and the keepers' sites too, where one may be issued before the command is applied.
func (n namesakes) give(c ledger.SetUser, generations ...uint64) (ledger.SetUser, error) {
	c.User, c.Unasked = n.user, n.withKeepers(n.silent)
	live := n.liveTokens(generations...)
	for _, t := range live[max(len(live)-ledger.MaxTokens, 0):] {
		id, err := pki.ParseTokenID(t.GetId())
		if err != nil {
			return c, fmt.Errorf("user %s has a bad token: %w", n.user, err)
		} else if t.GetDoubted() {
			return c, fmt.Errorf("user %s has a token at a site that %w", n.user, ledger.ErrSuspected)
		}
		c.Tokens = append(c.Tokens, ledger.Token{ID: id, Issued: t.GetIssued().AsTime(), IssuedBy: t.GetIssuedBy(), Endorsement: t.GetEndorsement()})
	}
	return c, nil
}
