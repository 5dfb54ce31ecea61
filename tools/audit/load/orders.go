package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/driftdesk/driftdesk/tools/audit/history"
	"github.com/driftdesk/driftdesk/tools/audit/rig"
)

// The desktops that take delayed orders. Only the second is ever erased.
const (
	kept   = "kept"
	remade = "remade"
)

// A race is an order that the network holds back, the orders that come before it, and those that overtake it.
// NAME stands for the desktop, and ONE and OTHER for the two sites where it is not.
type race struct{ before, delayed, later string }

var races = map[string][]race{
	kept: {
		{"", "desktop stop NAME", "desktop start NAME"},
		{"", "desktop stop NAME", "move NAME ONE"},
		{"desktop stop NAME", "desktop start NAME", "desktop stop NAME"},
		{"", "desktop delete NAME", "desktop delete NAME; desktop restore NAME; desktop start NAME"},
		{"", "desktop delete NAME", "move NAME ONE"},
		{"desktop delete NAME", "desktop restore NAME", "desktop restore NAME; desktop delete NAME"},
		{"", "desktop assign NAME --user former --keep-memory", "desktop assign NAME --user NAME"},
		{"", "desktop pin NAME", "desktop unpin NAME"},
		{"desktop pin NAME", "desktop unpin NAME", "desktop pin NAME"},
		{"desktop stop NAME", "desktop set NAME --memory 2MiB", "desktop set NAME --memory 1MiB"},
		{"", "move NAME ONE", "move NAME OTHER"},
	},
	remade: {
		{"", "desktop delete NAME --keep 0", "desktop delete NAME; desktop restore NAME; desktop start NAME"},
		{"", "desktop delete NAME --keep 0", "desktop delete NAME --keep 0; create"},
		{"", "desktop stop NAME", "desktop delete NAME --keep 0; create"},
		{"", "desktop assign NAME --user former --keep-memory", "desktop delete NAME --keep 0; create"},
		{"desktop delete NAME", "desktop erase NAME", "desktop restore NAME; desktop start NAME"},
		{"desktop delete NAME", "desktop erase NAME", "desktop erase NAME; create; desktop delete NAME"},
		{"desktop delete NAME --keep 0", "desktop create NAME --user NAME --site ONE --image noise --memory 1MiB", "create; desktop delete NAME --keep 0"},
	},
}

// overtake plays one race. It gives up on one whose other orders are not all granted, since faults go on meanwhile.
func (d *desktop) overtake(ctx context.Context, draw *rand.Rand) {
	shown := d.settle(ctx)
	if shown == nil {
		return
	}
	if d.disk != nil {
		d.disk.session(ctx, func(c *diskClient) { c.rewrite(draw, d.disk.stretch) })
	}
	others := slices.DeleteFunc(d.Sites(), func(site string) bool { return site == shown.Site })
	draw.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	fill := strings.NewReplacer("NAME", d.Name, "ONE", others[0], "OTHER", others[1]).Replace
	r := rig.Pick(draw, races[d.Name])
	if !d.give(ctx, fill(r.before), shown.Site) {
		return
	}
	d.Play(ctx, draw, rig.Race{
		Desktop: d.Name, Site: shown.Site, Delayed: fill(r.delayed), Later: fill(r.later), Describe: d.describe,
		Overtake: func(ctx context.Context) bool { return d.give(ctx, fill(r.later), rig.Pick(draw, d.Sites())) },
	})
}

// give is Give, and also takes the order "create".
func (d *desktop) give(ctx context.Context, orders, createAt string) bool {
	before, after, creates := strings.Cut(orders, "create")
	return d.Give(ctx, before) && (!creates || d.create(ctx, createAt) == nil && d.Give(ctx, after))
}

// describe returns what orders can change of a desktop, and faults cannot.
func (d *desktop) describe(ctx context.Context) string {
	var shown history.Shown
	r := d.Ask(ctx, "desktop", "show", d.Name, "--json")
	if r.Exit == history.ExitRefused && strings.Contains(r.Err, "deleted") {
		return "deleted"
	} else if r.Exit == history.ExitRefused {
		return "unknown"
	} else if err := r.Decode(&shown); err != nil {
		return err.Error()
	}
	moving := slices.ContainsFunc(shown.Moves, func(m history.Move) bool { return !m.Over() && !m.Drains() })
	return fmt.Sprintf("at %s with %d bytes, stopped=%t, moving=%t, pinned=%t, of %s",
		shown.Site, shown.Memory, shown.State == history.Stopped, moving, shown.Pin != nil, shown.User)
}

// settle makes the desktop run, whatever the last race left of it. It returns nil if that cannot be done.
func (d *desktop) settle(ctx context.Context) (shown *history.Shown) {
	err := rig.Eventually(ctx, func(ctx context.Context) error {
		r := d.Ask(ctx, "desktop", "show", d.Name, "--json")
		if r.Exit == history.ExitRefused && !d.give(ctx, "desktop restore "+d.Name, "") && d.Name == remade {
			d.give(ctx, "create", d.Sites()[0])
		}
		if shown = nil; r.Decode(&shown) != nil {
			return r.Failure()
		}
		if shown.State == history.Stopped {
			d.give(ctx, "desktop start "+d.Name, "")
		}
		if shown.State != history.Running {
			return fmt.Errorf("it is %s", shown.State)
		}
		return nil
	})
	if err != nil {
		d.Log.Fail(history.Orders, d.Name, "it could not be restored and started: %v", err)
		return nil
	}
	return shown
}

// Erase erases the desktops that took delayed orders. Once the cluster lists no copy of one, no node may have a file of its name.
func (l *Load) Erase() {
	l.each(func(d *desktop) {
		if d.Role != history.Ordered {
			return
		}
		if err := d.Ask(l.life, "desktop", "delete", d.Name, "--keep", "0").Failure(); err != nil {
			d.Log.Fail(history.Erasure, d.Name, "%v", err)
		} else if err := rig.Eventually(l.life, func(ctx context.Context) error {
			if r := d.Ask(ctx, "desktop", "deleted"); !r.Granted() || strings.Contains(string(r.Output), d.Name) {
				return fmt.Errorf("%s%s", r.Output, r.Err)
			}
			return nil
		}); err != nil {
			d.Log.Fail(history.Erasure, d.Name, "its copies are still listed: %v", err)
		} else if left := d.Watcher.FilesNamed(d.Name); len(left) > 0 {
			d.Log.Fail(history.Erasure, d.Name, "no copy is listed, but there are %v", left)
		}
	})
}
