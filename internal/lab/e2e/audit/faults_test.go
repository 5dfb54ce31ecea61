//go:build external

package audit

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

// A fault lasts until its site has been repaired.
type fault struct {
	kind         string
	node         cluster.Node
	began, ended time.Time // ended is zero meanwhile
}

func (f fault) during(began, ended time.Time) bool {
	return f.began.Before(ended.Add(grain)) && (f.ended.IsZero() || f.ended.After(began))
}

func (f fault) onLink() bool {
	return slices.Contains([]string{"isolate-site", "cut", "cut-one-way", "slow-link"}, f.kind)
}

func (a *audit) anyFault(match func(fault) bool) bool {
	a.faultsMu.Lock()
	defer a.faultsMu.Unlock()
	return slices.ContainsFunc(a.faults, match)
}

func (a *audit) struck(began, ended time.Time) bool {
	return a.anyFault(func(f fault) bool { return f.during(began, ended) })
}

// outOfDisk reports whether a refusal blames the disk of a node, and the audit had filled that.
func (a *audit) outOfDisk(reason string, at time.Time) bool {
	return a.anyFault(func(f fault) bool {
		return f.kind == "disk-full" && f.during(at, at) && strings.Contains(reason, string(f.node)+" has ") && strings.Contains(reason, "of disk free")
	})
}

// explains allows a long stop if a fault hit the node that ran the desktop before or after, or if it left
// a cutover in doubt. Only the former may cost memory.
func (d *desktop) explains(s *stop) bool {
	return d.anyFault(func(f fault) bool {
		switch {
		case !f.during(s.began, s.ended):
			return false
		case f.onLink():
			return d.inDoubt(s, f)
		}
		// A new host that dies as it takes over is never seen to run.
		return f.node == s.from || f.node == s.to || s.rebooted && f.node.Site() == s.to.Site()
	})
}

// inDoubt reports whether a fault isolated an end of a move during its pause, before the pause had passed the limit.
func (d *desktop) inDoubt(s *stop, f fault) bool {
	const onset = 100 * time.Millisecond // from a fault's entry to its taking hold
	if f.kind != "isolate-site" || s.rebooted || f.began.Before(s.after.Add(-onset)) || f.began.After(s.began.Add(maxFreeze)) {
		return false
	}
	return f.node.Site() == s.from.Site() || slices.ContainsFunc(d.requests, func(r *request) bool {
		return r.to == string(f.node.Site()) && r.last.GetRequested().AsTime().Before(s.began) && r.last.GetEnded().AsTime().After(s.began)
	})
}

type strike = func(cluster.Node) (testbed.Undo, error)

func (a *audit) strikes(draw *rand.Rand) map[string]strike {
	other := func(n cluster.Node) cluster.Site {
		return cluster.Site(sites[(slices.Index(sites, string(n.Site()))+1+draw.IntN(len(sites)-1))%len(sites)])
	}
	return map[string]strike{
		"kill": a.Kill, "power-loss": a.PowerLoss, "wipe": a.Wipe, "rollback": a.Rollback, "pause": a.pause,
		"kill-daemon": a.KillDaemon, "pause-daemon": a.PauseDaemon, "disk-full": a.FillDisk, "isolate-node": a.links.IsolateNode,
		"isolate-site": func(n cluster.Node) (testbed.Undo, error) { return a.links.IsolateSite(n.Site()) },
		"cut":          func(n cluster.Node) (testbed.Undo, error) { return a.links.Cut(n.Site(), other(n)) },
		"cut-one-way":  func(n cluster.Node) (testbed.Undo, error) { return a.links.CutOneWay(n.Site(), other(n)) },
		"slow-link":    func(n cluster.Node) (testbed.Undo, error) { return a.links.SlowLink(n.Site(), 10) },
	}
}

// pause tells the watcher, since a control page does not show that its process is stopped.
func (a *audit) pause(node cluster.Node) (testbed.Undo, error) {
	undo, err := a.Pause(node)
	a.frozen.Store(node)
	return func() error {
		a.frozen.Store(cluster.Node(""))
		return undo()
	}, err
}

// aim waits a while for a desktop to pause, and then picks its host or another end of its move.
func (a *audit) aim(ctx context.Context, draw *rand.Rand) cluster.Node {
	all := slices.Sorted(maps.Keys(a.desktops))
	d := a.desktops[pick(draw, all)]
	for end := time.Now().Add(upTo(draw, 3*time.Second)); time.Now().Before(end) && rest(ctx, time.Millisecond); {
		if i := slices.IndexFunc(all, func(name string) bool { _, runs := a.desktops[name].where(); return !runs }); i >= 0 {
			d = a.desktops[all[i]]
			rest(ctx, upTo(draw, 80*time.Millisecond))
			break
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	node := pick(draw, d.processes).node
	if draw.IntN(4) == 0 {
		node = pick(draw, a.Nodes(node.Site()))
	}
	return node
}

// inject strikes with each kind in turn, in a new order every round, until the deadline.
func (a *audit) inject(ctx context.Context, draw *rand.Rand, deadline time.Time) error {
	strikes := a.strikes(draw)
	kinds := slices.Sorted(maps.Keys(strikes))
	if *only != "" {
		if kinds = strings.Split(*only, ","); slices.ContainsFunc(kinds, func(kind string) bool { return strikes[kind] == nil }) {
			return fmt.Errorf("-only %s: the kinds are %v", *only, slices.Sorted(maps.Keys(strikes)))
		}
	}
	for i := 0; time.Now().Before(deadline); i++ {
		if i%len(kinds) == 0 {
			draw.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
		}
		f := fault{kind: kinds[i%len(kinds)], node: a.aim(ctx, draw), began: time.Now()}
		a.faultsMu.Lock()
		a.faults = append(a.faults, f)
		a.faultsMu.Unlock()
		if f.kind == "rollback" {
			if err := a.Snapshot(f.node); err != nil {
				return err
			}
			rest(ctx, 2*time.Second)
		}
		a.note("fault "+f.kind, "%s", f.node)
		undo, err := strikes[f.kind](f.node)
		if err != nil {
			return err
		}
		rest(ctx, upTo(draw, 2*failoverAfter))
		a.note("undo", "%s", f.node)
		if err := undo(); err != nil {
			return err
		}
		rest(ctx, time.Second) // for the site to notice what has come back
		if err := eventually(ctx, a.whole); err != nil {
			return fmt.Errorf("no repair after %s of %s: %w", f.kind, f.node, err)
		}
		a.note("repaired", "%s", f.node)
		a.faultsMu.Lock()
		a.faults[i].ended = time.Now()
		a.faultsMu.Unlock()
	}
	return nil
}

func (a *audit) whole(ctx context.Context) error {
	for _, node := range a.Nodes("") {
		status, err := a.Client(node).Status(ctx, &apiv1.StatusRequest{Site: string(node.Site())})
		if err != nil {
			return err
		}
		site := status.GetSites()[0]
		if site.GetLeader() == "" || site.GetDegradedDesktops() > 0 || len(site.GetAlarms()) > 0 {
			return fmt.Errorf("%s says %v", node, site)
		}
	}
	for _, d := range a.desktops {
		if _, runs := d.where(); !runs {
			return fmt.Errorf("%s does not run", d.name)
		}
	}
	return nil
}
