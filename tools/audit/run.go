package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/tools/audit/history"
	"github.com/driftdesk/driftdesk/tools/audit/load"
	"github.com/driftdesk/driftdesk/tools/audit/rig"
	"github.com/driftdesk/driftdesk/tools/audit/watch"
)

// A plan is what one audit does. The flags of runCommand say what its fields mean.
type plan struct {
	binary, old, linux, dir    string
	seed                       uint64
	mixed, single, overlapping time.Duration
	longCut                    time.Duration
	kinds                      []history.Kind // nil for all
	loseSite                   bool
	survivors                  []string
}

func (p plan) record() string { return filepath.Join(p.dir, "record") }

// audit plays the plan, and judges the record even if the run broke off.
func (p plan) audit(ctx context.Context, out io.Writer) error {
	if err := os.MkdirAll(p.dir, 0o700); err != nil {
		return err
	}
	log, err := history.Create(p.record())
	if err != nil {
		return err
	}
	log.Add(history.Settings{Seed: p.seed, FailoverAfter: rig.FailoverAfter})
	r := &run{plan: p, log: log, out: out}
	if err = errors.Join(r.play(ctx), log.Close()); ctx.Err() != nil || !r.loaded {
		return cmp.Or(ctx.Err(), err)
	}
	return errors.Join(err, judge(out, p.record()))
}

type run struct {
	plan
	log    *history.Log
	out    io.Writer
	faults *rig.Injector
	loaded bool // the clients have started
}

func (r *run) stage(name string) {
	now := history.Now()
	r.log.Add(history.Stage{At: now, Name: name})
	fmt.Fprintln(r.out, history.Clock(now), name)
}

func (r *run) play(ctx context.Context) (err error) {
	r.stage("setting up")
	desktops := load.Desktops(r.linux != "")
	watcher := watch.New(r.log, desktops)
	c, err := rig.Start(ctx, rig.Options{Dir: r.dir, Binary: r.binary, Old: r.old, Seed: r.seed, Desktops: desktops, Log: r.log, Watcher: watcher})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.Close()) }()
	r.faults = &rig.Injector{Cluster: c, Draw: rand.New(rand.NewPCG(r.seed, 0)), Kinds: r.kinds, Survivors: r.survivors}
	if r.kinds == nil {
		r.faults.Kinds = rig.Kinds
	}
	var watching sync.WaitGroup
	watchingCtx, stopWatching := context.WithCancel(ctx)
	watching.Go(func() { watcher.Run(watchingCtx) })
	defer watching.Wait()
	defer stopWatching()

	clients, err := load.Create(ctx, c, r.linux)
	if err != nil {
		return err
	}
	defer clients.Close()
	if err := rig.Eventually(ctx, c.Well); err != nil {
		return err
	}
	if err := clients.Start(); err != nil {
		return err
	}
	r.loaded = true
	err = r.strike(ctx, clients)

	r.stage("reading back")
	rig.Rest(ctx, 3*time.Second) // for every client to get back from the last fault
	clients.Stop()
	if err != nil {
		return errors.Join(err, watcher.TakeStock(ctx, filepath.Join(r.dir, "logs")))
	}
	r.stage(history.Epilogue)
	clients.Reboot()
	clients.Erase()
	err = watcher.TakeStock(ctx, filepath.Join(r.dir, "logs"))
	if r.loseSite {
		r.stage("losing a site")
		clients.LoseSite(rig.Sites[len(rig.Sites)-1])
	}
	return err
}

// strike plays the stages that have faults.
func (r *run) strike(ctx context.Context, clients *load.Load) error {
	one := func() int { return 1 }
	if old := r.faults.OldNodes(); len(old) > 0 {
		r.faults.Draw.Shuffle(len(old), func(i, j int) { old[i], old[j] = old[j], old[i] })
		if err := r.upgrade(ctx, old[:len(old)/2]); err != nil {
			return err
		}
		if err := r.rounds(ctx, fmt.Sprint("mixed releases, with the old one on ", r.faults.OldNodes()), r.mixed, one); err != nil {
			return err
		}
		if err := r.upgrade(ctx, old[len(old)/2:]); err != nil {
			return err
		}
	}
	clients.StartOrders()
	if err := r.rounds(ctx, "single faults", r.single, one); err != nil {
		return err
	}
	if r.longCut > 0 {
		r.stage("a long cut")
		if err := clients.CutOff(rig.Sites[0], r.longCut); err != nil {
			return err
		}
	}
	return r.rounds(ctx, "overlapping faults", r.overlapping, func() int { return 2 + r.faults.Draw.IntN(3)/2 })
}

func (r *run) upgrade(ctx context.Context, nodes []string) error {
	r.stage(fmt.Sprint("upgrading ", nodes))
	for _, node := range nodes {
		if err := r.faults.Upgrade(ctx, node); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) rounds(ctx context.Context, name string, length time.Duration, faults func() int) error {
	r.stage(name)
	for end := time.Now().Add(length); time.Now().Before(end) && ctx.Err() == nil; {
		if err := r.faults.Round(ctx, faults()); err != nil {
			return err
		}
	}
	return ctx.Err()
}
