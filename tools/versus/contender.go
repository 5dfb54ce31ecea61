package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/network"
	"github.com/driftdesk/driftdesk/tools/internal/office"
)

const (
	moveLimit = 10 * time.Minute
	afterword = 3 * time.Second // how long a silence still counts against a move that is over

	// A shaper that is later than this is itself the bottleneck.
	latenessLimit = 5 * time.Millisecond
)

// A mover has one guest, on links of its own, so that nothing it sends between moves slows another's.
type mover interface {
	// boot starts the guest at home. It runs until ctx ends or the mover is closed.
	boot(context.Context) error

	// These do what is not timed, for a move to another site and for one to another machine at home.
	prepare(ctx context.Context, to cluster.Site) (move, error)
	prepareDrain(context.Context) (move, error)

	Nodes(cluster.Site) []cluster.Node
	Network() (*network.Network, error)
	Close() error
}

// A move returns its mover's own account of it.
type move func(context.Context) (slog.Value, error)

// A contender is a mover, seen from outside.
type contender struct {
	name, dir string
	path      path
	mover     mover
	line      *line
	desktop   *office.Desktop
	log       *slog.Logger

	site    cluster.Site
	arrived time.Time
	counted map[cluster.Site]uint64 // bytes on each uplink, up to the end of its last move
}

type kind string

const (
	firstVisit kind = "first visit"
	comeback   kind = "return"
	drain      kind = "drain"
	inARow     kind = "in a row"
)

// A trip is one move's figures.
type trip struct {
	contender string
	kind      kind
	took      time.Duration // until the guest ran at the destination
	done      time.Duration // until the mover had finished
	freeze    time.Duration
	bytes     uint64 // of IP packets, both ways, until it had finished
	ahead     uint64 // the same, between the last move on that link and this one
}

func newContender(k kit, p path, name string) (c *contender, err error) {
	c = &contender{name: name, path: p, site: home, counted: map[cluster.Site]uint64{}, log: slog.With("link", p, "contender", name)}
	if c.dir, err = os.MkdirTemp(k.dir, fmt.Sprint(p.roundTrip, "-", name, "-")); err != nil {
		return nil, err
	}
	if c.line, err = openLine(c.dir, k.qemu); err != nil {
		return nil, err
	}
	c.desktop = office.NewDesktop(c.line, c.line.output, c.line.hangUp, c.log)
	if name == driftdeskName {
		c.mover = &driftdesk{kit: k, path: p, dir: c.dir, program: c.line.program}
	} else {
		c.mover = &migrator{kit: k, path: p, dir: c.dir, program: c.line.program, setting: k.settings[name]}
	}
	return c, nil
}

// boot returns once the desktop is at work.
func (c *contender) boot(ctx context.Context) error {
	context.AfterFunc(ctx, c.line.hangUp)
	if err := c.mover.boot(ctx); err != nil {
		return err
	}
	if links, err := c.mover.Network(); err != nil {
		return err
	} else if err := links.SetShaped(!c.path.fast); err != nil {
		return err
	}
	if err := c.desktop.AwaitReady(); err != nil {
		return err
	}
	if err := c.desktop.Start("pulse"); err != nil {
		return err
	}
	return c.desktop.Start("office")
}

// travel times a move from home, to it or inside it.
func (c *contender) travel(ctx context.Context, what kind, to cluster.Site) (trip, error) {
	far := to
	if to == home {
		far = c.site
	}
	prepare := func(ctx context.Context) (move, error) { return c.mover.prepare(ctx, to) }
	if what == drain {
		prepare = c.mover.prepareDrain
	}
	move, err := prepare(ctx)
	if err != nil {
		return trip{}, err
	}
	t := trip{contender: c.name, kind: what}
	if t.ahead, err = c.count(far); err != nil {
		return t, err
	} else if what == drain { // nothing is copied ahead for one
		t.ahead = 0
	}

	ctx, cancel := context.WithTimeoutCause(ctx, moveLimit, fmt.Errorf("it took over %v", moveLimit))
	defer cancel()
	start := time.Now()
	account, err := move(ctx)
	if err != nil {
		return t, errors.Join(err, context.Cause(ctx))
	}
	t.done = time.Since(start)
	if t.bytes, err = c.count(far); err != nil {
		return t, err
	}
	beats, err := c.line.since(ctx, start, start.Add(t.done+afterword))
	if err != nil {
		return t, err
	}
	if c.arrived, err = beats.arrival(); err != nil {
		return t, err
	}
	c.site, t.took, t.freeze = to, c.arrived.Sub(start), beats.silence()
	c.log.Info(string(what), "took", t.took, "done", t.done, "freeze", t.freeze, "bytes", t.bytes, "ahead", t.ahead, "own", account)
	return t, nil
}

// count returns the bytes that have crossed a site's uplink since the last call, or for home, its LAN.
func (c *contender) count(site cluster.Site) (uint64, error) {
	stats, err := c.stats()
	before, now := c.counted[site], stats.Traffic[site].Up+stats.Traffic[site].Down
	if site == home {
		now, err = c.receivedAtHome()
	}
	c.counted[site] = now
	return now - before, err
}

func (c *contender) receivedAtHome() (bytes uint64, err error) {
	links, err := c.mover.Network()
	for _, node := range c.mover.Nodes(home) {
		if err != nil {
			break
		}
		err = links.Do(node, func() error {
			ports, err := netlink.LinkList()
			for _, port := range ports {
				if port.Type() == "veth" {
					bytes += port.Attrs().Statistics.RxBytes
				}
			}
			return err
		})
	}
	return bytes, err
}

func (c *contender) stats() (network.Stats, error) {
	links, err := c.mover.Network()
	if err != nil {
		return network.Stats{}, err
	}
	return links.Stats()
}

// examine tries the desktop's applications, and keeps a picture of them even if they fail.
func (c *contender) examine() error {
	picture := filepath.Join(c.dir, "screen.png")
	stats, err := c.stats()
	if err := errors.Join(err, c.desktop.Check(), c.desktop.SaveScreen(picture)); err != nil {
		return err
	}
	c.log.Info("the applications work", "picture", picture, "shaper_lateness_p99", stats.Lateness)
	if stats.Lateness > latenessLimit {
		return fmt.Errorf("the machine was too busy to shape the link: packets were %v late at p99", stats.Lateness)
	}
	return nil
}

func (c *contender) Close() error { return errors.Join(c.mover.Close(), c.line.Close()) }

func (c *contender) blame(err error) error {
	if err != nil {
		return fmt.Errorf("%s: %w", c.name, err)
	}
	return nil
}
