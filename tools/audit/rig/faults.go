package rig

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
	"github.com/driftdesk/driftdesk/tools/audit/history"
)

// Kinds are the faults that are drawn at random.
var Kinds = []history.Kind{
	history.Kill, history.PowerLoss, history.Wipe, history.Rollback, history.Pause, history.KillDaemon, history.StopDaemon,
	history.PauseDaemon, history.KillDesktops, history.DiskFull, history.IsolateNode, history.Starve, history.SlowDisk, history.LossyPort,
	history.SitePowerLoss, history.IsolateSite, history.Cut, history.CutOneWay, history.SlowLink,
	history.RottenLayer, history.Drain, history.PauseMoves,
}

// ExtraKinds are drawn only on request.
var ExtraKinds = []history.Kind{history.HungDisk, history.OffWAN, history.CutNeighbours}

const (
	slowSync = 300 * time.Millisecond
	slowMbit = 10
)

// begin starts a fault.
func (c *Cluster) begin(ctx context.Context, f history.Fault) (testbed.Undo, error) {
	node, site, other := cluster.Node(f.Target), cluster.Site(f.Target), cluster.Site(f.Other)
	switch f.Kind {
	case history.Pause:
		resume, err := c.bed.Pause(node)
		thaw := c.Watcher.Freeze(f.Target)
		return func() error { thaw(); return resume() }, err
	case history.Upgrade:
		if err := c.install(f.Target, c.Binary); err != nil {
			return nil, err
		}
		return c.bed.StopDaemon(node)
	case history.Snapshot:
		return nothing, c.bed.Snapshot(node)
	case history.KillDesktops:
		return nothing, c.Watcher.KillDesktops(f.Target)
	case history.Starve:
		return flicker(node, c.bed.PauseDaemon, 150*time.Millisecond, 50*time.Millisecond), nil
	case history.LossyPort:
		return flicker(node, c.links.IsolateNode, 6*time.Millisecond, 14*time.Millisecond), nil
	case history.RottenLayer:
		return nothing, c.Watcher.RotLayers(f.Target)
	case history.Drain:
		return c.upkeep(ctx, f, "node drain --detach "+f.Target, "node undrain "+f.Target), nil
	case history.PauseMoves:
		return c.upkeep(ctx, f, "moves pause --site "+f.Target, "moves resume --site "+f.Target), nil
	case history.SlowDisk:
		return c.bed.SlowDisk(node, slowSync)
	case history.HungDisk:
		return c.bed.SlowDisk(node, time.Hour)
	case history.OffWAN:
		return c.cutNode(node, without(c.Sites(), history.Site(f.Target))...)
	case history.CutNeighbours:
		return c.cutNode(node, f.Other)
	case history.SitePowerLoss:
		return c.onAll(f.Target, c.bed.PowerLoss)
	case history.IsolateSite:
		return c.links.IsolateSite(site)
	case history.Cut:
		return c.links.Cut(site, other)
	case history.CutOneWay:
		return c.links.CutOneWay(site, other)
	case history.SlowLink:
		return c.links.SlowLink(site, slowMbit)
	}
	return map[history.Kind]nodeFault{
		history.Kill: c.bed.Kill, history.PowerLoss: c.bed.PowerLoss, history.Wipe: c.bed.Wipe, history.Rollback: c.bed.Rollback,
		history.KillDaemon: c.bed.KillDaemon, history.StopDaemon: c.bed.StopDaemon, history.PauseDaemon: c.bed.PauseDaemon,
		history.DiskFull: c.bed.FillDisk, history.IsolateNode: c.links.IsolateNode,
	}[f.Kind](node)
}

type nodeFault func(cluster.Node) (testbed.Undo, error)

func nothing() error { return nil }

// cutNode parts a node from some sites or nodes, both ways.
func (c *Cluster) cutNode(node cluster.Node, from ...string) (testbed.Undo, error) {
	all := nothing
	for _, place := range from {
		for _, in := range []bool{false, true} {
			undo, err := c.links.CutNode(node, place, in)
			if err != nil {
				return nil, errors.Join(err, all())
			}
			earlier := all
			all = func() error { return errors.Join(undo(), earlier()) }
		}
	}
	return all, nil
}

func without(places []string, place string) []string {
	return slices.DeleteFunc(slices.Clone(places), func(p string) bool { return p == place })
}

// flicker keeps beginning and ending a fault, until it is undone.
func flicker(node cluster.Node, begin nodeFault, on, off time.Duration) testbed.Undo {
	ctx, cancel := context.WithCancel(context.Background())
	var group errgroup.Group
	group.Go(func() error {
		for {
			undo, err := begin(node)
			if err != nil {
				return err
			}
			Rest(ctx, on)
			if err := undo(); err != nil || !Rest(ctx, off) {
				return err
			}
		}
	})
	return func() error { cancel(); return group.Wait() }
}

// onAll begins a fault on all the nodes of a site at once, and likewise ends it.
func (c *Cluster) onAll(site string, begin nodeFault) (testbed.Undo, error) {
	nodes := c.Nodes(site)
	undos, errs := make([]testbed.Undo, len(nodes)), make([]error, len(nodes))
	each := func(do func(i int) error) error {
		var all sync.WaitGroup
		for i := range nodes {
			all.Go(func() { errs[i] = do(i) })
		}
		all.Wait()
		return errors.Join(errs...)
	}
	err := each(func(i int) (err error) {
		undos[i], err = begin(cluster.Node(nodes[i]))
		return err
	})
	return func() error { return each(func(i int) error { return undos[i]() }) }, err
}

// Lose cuts a site's power, and leaves it out of Sites and Nodes from now on. Its daemons may exit once it is switched on again.
func (c *Cluster) Lose(site string) (switchOn func() error, err error) {
	c.Log.Add(history.Loss{At: history.Now(), Site: site})
	c.mu.Lock()
	c.lost = site
	c.mu.Unlock()
	return c.onAll(site, c.bed.PowerLoss)
}
