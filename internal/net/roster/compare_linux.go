package roster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/prose"
)

// A book is level with another node's when it has all of that one's entries, as an equal digest or a pull shows.

// ErrUncompared means that the book may lack revocations, since it may be from a backup or has been cut off.
var ErrUncompared = errors.New("it has not compared its roster with enough other sites")

const (
	// answerWithin is how long a comparison waits for other nodes.
	answerWithin = 2 * time.Second

	// RecentFor is how long a comparison answers for the revocations that have been made since.
	RecentFor = 2 * time.Minute
)

// Compare returns nil once the book has been level with most nodes of every one of the sites, at any time since this daemon started.
// Unless it may have been restored, half of them will do once the rest have had their time to answer.
// Any that answer may have been expelled since a backup, and never have heard of that or anything later.
func (k *Keeper) Compare(ctx context.Context, sites []cluster.Site, restored bool) error {
	sites = k.peopled(sites)
	lacking := func() []cluster.Site {
		return slices.DeleteFunc(slices.Clone(sites), func(site cluster.Site) bool {
			nodes := k.View().Nodes(site)
			return len(nodes) == 0 || 2*len(slices.DeleteFunc(slices.Clone(nodes), k.wasLevel)) < len(nodes)
		})
	}
	enough := func() bool {
		left := len(lacking())
		return left == 0 || !restored && k.heardOut.Load() && 2*left <= len(sites)
	}
	if !enough() {
		if k.pullFrom(ctx, lacking(), k.wasLevel, enough); ctx.Err() == nil && 2*len(lacking()) <= len(sites) {
			k.heardOut.Store(true)
		}
	}
	if !enough() {
		return fmt.Errorf("%w since it started, and lacks most nodes of %s", ErrUncompared, prose.Enumerate(lacking()))
	}
	return nil
}

// LastInTouch returns the latest time since which the book has been level with a node of half of the sites.
func (k *Keeper) LastInTouch(sites []cluster.Site) time.Time {
	return k.contacts.withHalf(k.peopled(sites))
}

// Refresh returns nil once that is within RecentFor.
func (k *Keeper) Refresh(ctx context.Context, sites []cluster.Site) error {
	enough := func() bool { return time.Since(k.LastInTouch(sites)) < RecentFor }
	if enough() {
		return nil
	}
	lacking := k.contacts.before(time.Now().Add(-RecentFor), k.peopled(sites))
	if k.pullFrom(ctx, lacking, func(cluster.Node) bool { return false }, enough); !enough() {
		return fmt.Errorf("%w in the last %.0f minutes, and lacks %s", ErrUncompared, RecentFor.Minutes(), prose.Enumerate(lacking))
	}
	return nil
}

// peopled leaves out the sites whose nodes have all been removed.
func (k *Keeper) peopled(sites []cluster.Site) []cluster.Site {
	return slices.DeleteFunc(slices.Clone(sites), func(site cluster.Site) bool { return len(k.View().Nodes(site)) == 0 })
}

// pullFrom asks the sites' nodes at once, and returns when enough have answered, or all have had their time.
func (k *Keeper) pullFrom(ctx context.Context, sites []cluster.Site, skip func(cluster.Node) bool, enough func() bool) {
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	var asking sync.WaitGroup
	for _, node := range k.View().nodes {
		if slices.Contains(sites, node.Site()) && !skip(node) {
			asking.Go(func() {
				if k.Pull(ctx, node) == nil && enough() {
					cancel()
				}
			})
		}
	}
	asking.Wait()
}

func (k *Keeper) noteLevel(node cluster.Node) {
	k.level.Store(node, true)
	k.contacts.note(node.Site(), time.Now())
}

func (k *Keeper) wasLevel(node cluster.Node) bool {
	_, ok := k.level.Load(node)
	return ok
}

// overdue returns the nodes of other sites to ask for a digest, if gossip alone may not keep the book in touch, as in a large cluster.
func (k *Keeper) overdue(v *View) []cluster.Node {
	sites, due := slices.DeleteFunc(k.peopled(k.Roster().Sites()), func(site cluster.Site) bool { return site == k.self.Site() }), time.Now().Add(-RecentFor/4)
	if k.contacts.withHalf(sites).After(due) {
		return nil
	}
	sites = k.contacts.before(due, sites)
	return slices.DeleteFunc(slices.Clone(v.nodes), func(n cluster.Node) bool { return !slices.Contains(sites, n.Site()) })
}
