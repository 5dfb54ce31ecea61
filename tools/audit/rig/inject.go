package rig

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/tools/audit/history"
)

const (
	noticeWithin = 15 * time.Second // of a node's falling sick
	longSickness = 36 * time.Second // outlasts the time after which the site moves things off the node
)

// An Injector plays rounds of faults. A round ends when its faults have, and the whole cluster is well again.
type Injector struct {
	*Cluster
	Draw      *rand.Rand
	Kinds     []history.Kind
	Survivors []string // nodes whose daemons are never ended, so that a leak has time to show

	deck        []history.Kind // the kinds that are yet to come, before each comes again
	snapshotted []string       // nodes that can be rolled back
}

// A blow is a fault that has been planned.
type blow struct {
	history.Fault
	after, length time.Duration // from the start of the round
}

// Round injects a number of faults, which overlap. The first is aimed at a cutover, if one comes soon.
func (in *Injector) Round(ctx context.Context, count int) error {
	first := in.deal()
	if first == history.Rollback || count > 1 {
		if err := in.snapshot(ctx); err != nil {
			return err
		}
	}
	desktop := in.aim(ctx)
	var blows []blow
	for kind := first; len(blows) < count; kind = Pick(in.Draw, in.Kinds) {
		b := in.plan(kind, desktop, len(blows) > 0)
		if in.allowed(b, blows) {
			blows = append(blows, b)
		} else if in.Draw.IntN(50) == 0 { // the kinds and the survivors may leave no choice
			break
		}
	}
	return in.play(ctx, blows...)
}

// Upgrade restarts a node's daemon on the new binary.
func (in *Injector) Upgrade(ctx context.Context, node string) error {
	return in.play(ctx, blow{Fault: history.Fault{Kind: history.Upgrade, Target: node}})
}

func (in *Injector) deal() (kind history.Kind) {
	if len(in.deck) == 0 {
		in.deck = slices.Clone(in.Kinds)
		in.Draw.Shuffle(len(in.deck), func(i, j int) { in.deck[i], in.deck[j] = in.deck[j], in.deck[i] })
	}
	kind, in.deck = in.deck[0], in.deck[1:]
	return kind
}

// snapshot copies the disk of one more node, or of one again. So a rollback may go back by seconds, or by most of the run.
func (in *Injector) snapshot(ctx context.Context) error {
	f := history.Fault{Span: history.Since(history.Now()), Kind: history.Snapshot, Target: Pick(in.Draw, in.Nodes(""))}
	if _, err := in.begin(ctx, f); err != nil {
		return err
	}
	f.To, in.snapshotted = history.Now(), append(in.snapshotted, f.Target)
	in.Log.Add(f)
	Rest(ctx, time.Second)
	return nil
}

// aim waits a while for a desktop to pause, and returns that one, or else any.
func (in *Injector) aim(ctx context.Context) string {
	for end := time.Now().Add(UpTo(in.Draw, 3*time.Second)); time.Now().Before(end) && Rest(ctx, time.Millisecond); {
		for _, d := range in.Desktops {
			if _, runs := in.Watcher.Where(d.Name); !runs && d.Role != history.Ordered {
				Rest(ctx, UpTo(in.Draw, 80*time.Millisecond))
				return d.Name
			}
		}
	}
	return Pick(in.Draw, in.Desktops).Name
}

// plan picks a node that has a process of the desktop, or one of its peers. A second fault is likelier to hit a peer.
func (in *Injector) plan(kind history.Kind, desktop string, second bool) blow {
	nodes := in.Watcher.Nodes(desktop)
	switch {
	case kind == history.Rollback:
		nodes = in.snapshotted[max(len(in.snapshotted)-3, 0):]
	case len(nodes) == 0:
		nodes = in.Nodes("")
	case in.Draw.IntN(4) == 0 || second && in.Draw.IntN(2) == 0:
		nodes = in.Nodes(history.Site(Pick(in.Draw, nodes)))
	}
	b := blow{Fault: history.Fault{Kind: kind}, length: UpTo(in.Draw, 2*FailoverAfter)}
	if len(nodes) > 0 {
		b.Target = Pick(in.Draw, nodes)
	}
	if kind.OnSite() {
		b.Target = history.Site(b.Target)
	}
	switch kind {
	case history.Cut, history.CutOneWay:
		b.Other = Pick(in.Draw, without(in.Sites(), b.Target))
	case history.CutNeighbours:
		b.Other = Pick(in.Draw, without(in.Nodes(history.Site(b.Target)), b.Target))
	}
	switch {
	case kind == history.KillDesktops || kind == history.RottenLayer:
		b.length = 0
	case kind.Sickens() && in.Draw.IntN(4) == 0:
		b.length = longSickness
	case in.Draw.IntN(8) == 0:
		b.length = FailoverAfter + 5*time.Second // outlasts the time by which a dead host's desktops must have booted
	}
	if second && in.Draw.IntN(3) > 0 {
		b.after = UpTo(in.Draw, FailoverAfter+time.Second)
	}
	return b
}

// allowed keeps to the promises' assumption that a site loses one disk at a time, and to one fault for each node.
func (in *Injector) allowed(b blow, others []blow) bool {
	ends := b.Kind.Fatal() && b.Kind != history.KillDesktops || b.Kind == history.KillDaemon || b.Kind == history.StopDaemon
	if b.Target == "" || ends && slices.ContainsFunc(in.Survivors, b.Strikes) {
		return false
	}
	return !slices.ContainsFunc(others, func(o blow) bool {
		return b.Strikes(o.Target) || o.Strikes(b.Target) || b.Kind.LosesDisk() && o.Kind.LosesDisk() && b.Touches(history.Site(o.Target))
	})
}

func (in *Injector) play(ctx context.Context, blows ...blow) error {
	in.noteOverlaps(blows)
	var group errgroup.Group
	for i := range blows {
		b := &blows[i]
		group.Go(func() error {
			Rest(ctx, b.after)
			b.From = history.Now()
			undo, err := in.begin(ctx, b.Fault)
			if err == nil {
				if b.length == longSickness && len(blows) == 1 {
					b.Noticed = in.awaitAlarm(ctx, b.Fault)
				}
				Rest(ctx, b.From+b.length-history.Now())
				err = undo()
			}
			if b.To = history.Now(); err != nil {
				return fmt.Errorf("inject %v: %w", b.Fault, err)
			}
			return nil
		})
	}
	err := group.Wait()
	if err == nil && Rest(ctx, time.Second) { // for the sites to notice what has come back
		if err = Eventually(ctx, in.Well); err != nil && ctx.Err() == nil {
			in.Log.Fail(history.Recovery, "", "the cluster was not well %v after %v: %v", Patience, blows, err)
		}
	}
	for _, b := range blows {
		b.Repaired = history.Now()
		in.Log.Add(b.Fault)
	}
	return err
}
