package rig

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/driftdesk/driftdesk/tools/audit/history"
)

// A Race is an order that the network holds back, and those that overtake it.
type Race struct {
	Desktop  string // empty if the orders are for a site, a node or an image
	Site     string // that they go to
	Delayed  string
	Later    string                           // for the log
	Overtake func(ctx context.Context) bool   // gives the later orders, and reports whether all were granted
	Describe func(ctx context.Context) string // what orders can change, and faults cannot
}

// Play reports whether the later orders were given, and logs what the delayed one then did.
// It gives none if the first could not be held back, as when its node is down.
func (c *Cluster) Play(ctx context.Context, draw *rand.Rand, r Race) (overtaken bool) {
	const (
		firstCall = 15 * time.Millisecond // by when a command has asked how things stand, and has yet to hear from another site
		actsIn    = 1500 * time.Millisecond
	)
	o := history.Order{Span: history.Since(history.Now()), Desktop: r.Desktop, Delayed: r.Delayed, Later: r.Later}
	via := Pick(draw, slices.DeleteFunc(c.Nodes(""), func(node string) bool { return history.Site(node) == r.Site }))
	// An order that is sent at once is held back only from the start.
	after := Pick(draw, []time.Duration{0, firstCall, firstCall, firstCall})
	delayed, err := c.Delay(ctx, via, after, strings.Fields(r.Delayed)...)
	if delayed == nil || err != nil {
		return false
	}
	defer delayed.Drop()
	if !r.Overtake(ctx) {
		return false
	}
	o.Before = r.Describe(ctx)
	o.Heard = delayed.Deliver(ctx, actsIn)
	o.After, o.To = r.Describe(ctx), history.Now()
	if o.Before != "" && o.After != "" {
		c.Log.Add(o)
	}
	return true
}

// Give gives orders that have semicolons between them, and reports whether all were granted.
func (c *Cluster) Give(ctx context.Context, orders string) bool {
	for order := range strings.SplitSeq(orders, "; ") {
		if order != "" && !c.Ask(ctx, strings.Fields(order)...).Granted() {
			return false
		}
	}
	return true
}

// upkeep gives an operator's order, which another fault may keep from being answered, and returns what takes it back.
// Each of the two is also made to overtake a delayed copy of the other.
func (c *Cluster) upkeep(ctx context.Context, f history.Fault, give, takeBack string) func() error {
	draw := rand.New(rand.NewPCG(c.Seed, uint64(f.From)))
	order := func(now, delayed string) error {
		c.Play(ctx, draw, Race{
			Site: history.Site(f.Target), Delayed: delayed, Later: now,
			Overtake: func(ctx context.Context) bool { return c.Give(ctx, now) },
			Describe: func(ctx context.Context) string { return c.describeUpkeep(ctx, f) },
		})
		return c.Ask(ctx, strings.Fields(now)...).Failure()
	}
	_ = order(give, takeBack)
	return func() error { return order(takeBack, give) }
}

// describeUpkeep says whether a fault's site is paused, or its node drained. It is empty if the site does not answer.
func (c *Cluster) describeUpkeep(ctx context.Context, f history.Fault) string {
	var answer struct{ Sites [1]siteStatus }
	if c.Ask(ctx, "status", "--site", history.Site(f.Target), "--json").Decode(&answer) != nil || answer.Sites[0].Leader == "" {
		return ""
	}
	for _, node := range answer.Sites[0].Nodes {
		if node.Name == f.Target {
			return fmt.Sprint("draining=", node.Draining)
		}
	}
	return fmt.Sprint("paused=", answer.Sites[0].Paused)
}
