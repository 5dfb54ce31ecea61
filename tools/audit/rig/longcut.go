package rig

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
	"github.com/driftdesk/driftdesk/tools/audit/history"
)

// CutOff parts a site from the others, with every user's laptop on its side. It calls meanwhile, and lasts for at least the length.
// A node is killed a third of the way through, and stays off. Then the link flaps, and the node comes back.
func (c *Cluster) CutOff(ctx context.Context, victim string, length time.Duration, meanwhile func()) (err error) {
	cut := history.Fault{Span: history.Since(history.Now()), Kind: history.LongCut, Target: history.Site(victim)}
	heal, err := c.part(cut.Target)
	if err != nil {
		return err
	}
	Rest(ctx, length/3)
	kill := history.Fault{Span: history.Since(history.Now()), Kind: history.Kill, Target: victim}
	revive, err := c.begin(ctx, kill)
	if err != nil {
		return errors.Join(err, heal())
	}
	Rest(ctx, length/3)
	meanwhile()
	Rest(ctx, cut.From+length-history.Now())
	draw, flapped := rand.New(rand.NewPCG(c.Seed, 2)), history.Now()+length/5
	for err = heal(); err == nil && Rest(ctx, UpTo(draw, 4*time.Second)) && history.Now() < flapped; {
		if heal, err = c.part(cut.Target); err == nil {
			Rest(ctx, UpTo(draw, 4*time.Second))
			err = heal()
		}
	}
	cut.To = history.Now()
	err = errors.Join(err, revive())
	if kill.To = history.Now(); err == nil && Rest(ctx, time.Second) {
		if err = Eventually(ctx, c.Well); err != nil {
			c.Log.Fail(history.Recovery, "", "the cluster was not well %v after %v: %v", Patience, cut, err)
		}
	}
	for _, f := range []history.Fault{cut, kill} {
		f.Repaired = history.Now()
		c.Log.Add(f)
	}
	return err
}

// part cuts a site and the laptops off from the other sites.
func (c *Cluster) part(site string) (testbed.Undo, error) {
	near, all := []cluster.Site{cluster.Site(site)}, nothing
	for _, d := range c.Desktops {
		if d.Role != history.Ordered {
			near = append(near, laptop(d.Name).Name)
		}
	}
	for _, here := range near {
		for _, there := range without(c.Sites(), site) {
			undo, err := c.links.Cut(here, cluster.Site(there))
			if err != nil {
				return nil, errors.Join(err, all())
			}
			earlier := all
			all = func() error { return errors.Join(undo(), earlier()) }
		}
	}
	return all, nil
}
