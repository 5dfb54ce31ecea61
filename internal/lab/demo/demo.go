// Package demo shows a desktop following a commuter around a cluster on this machine.
package demo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/network"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
	"github.com/driftdesk/driftdesk/internal/user/local"
)

const (
	startLimit = 2 * time.Minute

	// stayTime is spent at each site of the tour. With much less, the client would take the tour for flapping and hold back.
	stayTime = 400 * interval
)

// Run plays the demo in a new folder under dir. It fails unless the desktop followed both ways with nothing lost.
// With stay it then goes on until ctx ends. It leaves nothing behind but the logs of a failure.
func Run(ctx context.Context, dir string, stay bool, out io.Writer) (err error) {
	if dir, err = testbed.NewDir(dir, "demo-"); err != nil {
		return err
	}
	defer func() {
		if err != nil && ctx.Err() == nil {
			err = fmt.Errorf("%w; the nodes' logs are in %s", err, filepath.Join(dir, "logs"))
		} else {
			err = errors.Join(err, os.RemoveAll(dir))
		}
	}()
	playing, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	n := &narrator{out: out}
	n.say("Starting three sites of three nodes: %s, %s and %s.", suburb, downtown, shore)
	starting, cancel := context.WithTimeout(playing, startLimit)
	defer cancel()
	machines, err := testbed.Start(starting, testbed.Options{
		Dir: dir, Sites: Sites(), Roamers: []network.Roamer{laptop}, OnExit: func(_ cluster.Node, err error) { abort(err) },
	})
	if err != nil {
		return fmt.Errorf("start the cluster: %w", cmp.Or(context.Cause(playing), err))
	}
	defer func() { err = errors.Join(err, machines.Close()) }()

	t := town{machines}
	c, err := n.introduce(starting, t)
	if err == nil {
		defer c.session.Close()
		err = n.thereAndBack(playing, c)
	}
	if err == nil && stay {
		if err = n.tour(playing, t, c); ctx.Err() != nil {
			return nil
		}
	}
	if err != nil {
		return cmp.Or(context.Cause(playing), err)
	}
	return nil
}

// A narrator tells the story. It is safe for concurrent use.
type narrator struct {
	mu  sync.Mutex
	out io.Writer
}

func (n *narrator) say(format string, args ...any) {
	n.mu.Lock()
	defer n.mu.Unlock()
	fmt.Fprintf(n.out, format+"\n", args...)
}

func (n *narrator) introduce(ctx context.Context, t town) (*commuter, error) {
	if _, err := t.Network(); err == nil {
		n.say("They are %s to %s apart, on shaped links of %g Mbit/s.", length(between(suburb, downtown)), length(between(suburb, shore)), uplinks[suburb].Mbit)
	} else {
		n.say("Without root they run on loopback. The commuter's distance is made by delays in her client's socket,\n" +
			"and the links between sites are not shaped, so moves are quicker and freezes shorter than on a WAN.")
	}
	n.say("Alice has a desktop of %d MiB at %s, which keeps writing to its memory and disk.", memoryBytes/mib, suburb)
	if err := t.setCopyAhead(ctx, false); err != nil {
		return nil, fmt.Errorf("set the uplinks: %w", err)
	}
	if err := t.furnish(ctx); err != nil {
		return nil, fmt.Errorf("create the desktop: %w", err)
	}
	c, err := newCommuter(ctx, t, n.say)
	if err != nil {
		return nil, fmt.Errorf("connect to the desktop: %w", err)
	}
	return c, nil
}

func (n *narrator) thereAndBack(ctx context.Context, c *commuter) error {
	first, err := c.commute(ctx, downtown)
	if err != nil {
		return err
	}
	back, err := c.commute(ctx, suburb)
	if err != nil {
		return err
	}
	table, err := compare(first, back)
	if err != nil {
		return err
	}
	n.say("\n%s\nOne connection carried %d increments of a counter through both moves, each exactly once.\n"+
		"Memory and disk had the same checksums on both sides. Copying ahead was off, so every byte is counted.", table, c.meter.count)
	return nil
}

// tour serves the desktop to a browser, and travels from site to site until ctx ends.
func (n *narrator) tour(ctx context.Context, t town, c *commuter) error {
	if err := t.setCopyAhead(ctx, true); err != nil {
		return err
	}
	listener, err := local.Listen(ctx, "127.0.0.1:0", func(err error) { n.say("  %v", err) })
	if err != nil {
		return err
	}
	n.say("\nOpen http://%s/ and type while Alice travels on, now with copying ahead. Ctrl-C ends the demo.", listener.Addr())
	defer c.session.Farewell(ctx, listener.Addr(), "the demo is over, and its desktop has been deleted")
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return c.session.Serve(ctx, listener, "web") })
	group.Go(func() error {
		next := map[cluster.Site]cluster.Site{suburb: shore, shore: downtown, downtown: suburb}
		for clock.Sleep(ctx, stayTime) == nil {
			trip, err := c.commute(ctx, next[c.at])
			if err != nil {
				return err
			}
			n.say("  %v", trip)
		}
		return context.Cause(ctx)
	})
	return group.Wait()
}
