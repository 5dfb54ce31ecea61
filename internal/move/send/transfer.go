package send

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/net/uplink"
)

const (
	// A standby is refreshed once it lacks this many bytes on the link, or this part of the memory's size.
	leastRefresh = 64 << 10
	refreshPart  = 4096

	// So is one that lacks this many pages, however little has changed in each: a move would have to read and hash them all.
	refreshPages = 8192

	// So is one whose keeper has not been heard for this long, or whose last session broke off: it may hold less than the mirror.
	confirmEvery = time.Minute

	// A refresh of this part of the memory's size is worth half as much, for each byte, as a large one.
	// A smaller one is mostly round trips, and recent writes that may yet be overwritten.
	tricklePart = 128

	// A copy ahead that waits for the link looks at the desktop this many times less often.
	queuedLooks = 8

	// A cutover asks for a part of the link, for its parity and to let the queue drain: what the move had, within these bounds.
	// A move has less only in a long queue, where several cut over each second and would hold much of the link idle.
	cutoverPart      = 4
	leastCutoverPart = 8
)

// A transfer is a courier's work over one session.
type transfer struct {
	*courier
	flow    *uplink.Flow
	session *session
	id      uint64

	replicas []cluster.Node // at the receiver
	moving   bool           // it has begun a move's rounds
	worth    float64        // of a byte copied ahead; fixed once the link is granted, so that the transfer keeps its place

	ours      protocol.Trees // as of the last scan
	plan      plan
	loading   bool // the receiver has been asked to load the memory
	spent     [protocol.Volumes]tally
	forecast  forecast
	opened    time.Time     // the attempt under way; zero between attempts
	sought    time.Duration // how long earlier attempts took
	had       int64         // the rate that was granted as the attempt opened
	outpaced  bool          // sprints have failed to keep up with the desktop
	sprinting bool
	clear     time.Time // when the datagrams so far will have left
	moved     bool

	checkpointed time.Time
}

// run refreshes the standby if that is due, or moves the desktop.
func (t *transfer) run(ctx context.Context) error {
	if t.aimed().move == "" && !t.Link.Policy().CopyAhead {
		return nil
	}
	if err := t.open(ctx); err != nil {
		return err
	}
	known := t.theirs.trees[protocol.Disk] != nil
	if err := t.survey(ctx); err != nil {
		return err
	}
	if g := t.aimed(); g.move == "" {
		if known && time.Since(t.confirmed) < confirmEvery && t.plan.bytes() < max(leastRefresh, t.record.Spec.MemoryBytes/refreshPart) && t.plan.pages() < refreshPages {
			return nil
		}
		if err := t.queue(ctx); err != nil {
			return err
		}
	} else if known {
		t.want() // so that the grant comes with the welcome
	}
	t.confirmed = time.Time{}
	if err := t.connect(ctx); err != nil {
		return err
	}
	defer t.session.close()
	if t.aimed().move == "" {
		if err := t.round(); err != nil {
			return err
		}
	}
	if t.aimed().move != "" {
		if err := t.move(); err != nil {
			return err
		}
	}
	t.flow.Want(uplink.Need{Class: uplink.Ahead, Worth: t.worth}, time.Now())
	if t.part(); !t.moved {
		t.noteLag()
	}
	if t.moved && t.guest != nil {
		if err := t.leave(t.Mover.ctx, t.ours[protocol.Memory]); err != nil {
			t.log.Error("cannot audit the memory that the desktop left, or keep it", "error", err)
		}
	}
	return nil
}

// queue waits until a copy ahead is granted the link, or becomes a move. No stream is open
// yet to show that the keeper has died, and it is the keeper that passes demands on.
func (t *transfer) queue(ctx context.Context) error {
	t.bid()
	for heard := time.Now(); t.aimed().move == ""; {
		changed := t.flow.Changed()
		switch s := t.flow.Status(); {
		case s.Rate > 0:
			return nil
		case s.Known:
			heard = time.Now()
		case time.Since(heard) > dialWithin:
			t.keeper = t.to.node
			return fmt.Errorf("the link to %s has no scheduler that answers", t.to.site)
		}
		if time.Since(t.plan.made) > queuedLooks*t.lookEvery() && t.Link.Policy().CopyAhead {
			if err := t.survey(ctx); err != nil {
				return err
			}
			t.bid()
		}
		select {
		case <-changed:
		case <-time.After(dialWithin):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// bid asks for the link to copy ahead. The standbys that lack most go first, so on a full link none is left far behind.
func (t *transfer) bid() {
	bytes := float64(t.plan.bytes() + 1)
	t.worth = t.aimed().worth * bytes / (bytes + float64(t.record.Spec.MemoryBytes/tricklePart))
	t.want()
}

func (t *transfer) await(ctx context.Context) error {
	_, err := t.flow.Await(ctx)
	return err
}

// want tells the schedulers what the plan takes.
func (t *transfer) want() {
	t.mu.Lock() // so that a promotion is not overwritten
	defer t.mu.Unlock()
	need := uplink.Need{Class: t.goal.class(), Bytes: t.plan.bytes(), Worth: t.worth}
	if t.goal.move != "" {
		need.Bytes, need.Floor = need.Bytes+t.plan.later, t.forecast.floor()
	}
	if t.sprinting {
		whole := t.forecast.link.Capacity
		need.Class, need.Floor = uplink.Cutover, max(need.Floor, whole/leastCutoverPart, min(t.had, whole/cutoverPart))
	}
	t.flow.Want(need, t.goal.since)
}

// connect opens a session with the copy's keeper, and learns what it holds.
func (t *transfer) connect(ctx context.Context) error {
	if err := t.spread(ctx); err != nil {
		return err
	}
	g := t.aimed()
	t.id, t.loading = rand.Uint64(), g.move != "" && t.theirs.trees[protocol.Disk] != nil && t.nearEnd()
	h := t.hello(g.worth)
	for range 3 {
		answer, err := t.greet(ctx, h)
		switch answer := answer.(type) {
		case protocol.Welcome:
			if err := t.compare(answer); err != nil {
				t.session.close()
				return err
			}
			t.replicas = answer.Replicas
			return nil
		case protocol.Redirect:
			t.keeper = answer.Node
			t.flow.Redirect(t.keeper)
		default:
			t.keeper = t.to.node
			return protocol.Unexpected(answer, err)
		}
	}
	return fmt.Errorf("site %s has not settled on a node for the desktop", t.to.site)
}

func (t *transfer) hello(worth float64) protocol.Hello {
	return protocol.Hello{
		Session: t.id, Sighting: t.record.Sighting(), Spec: t.record.Spec, Stopped: t.record.Stopped, On: t.to.node,
		Worth: worth, Size: t.overlay.Store().Bytes() + t.record.Spec.MemoryBytes/4, Load: t.loading,
	}
}

// greet returns the answer to a hello or a peek. The session stays open only after a welcome or a peekReply.
func (t *transfer) greet(ctx context.Context, h any) (any, error) {
	stream, err := t.streams.get(ctx, t.keeper)
	if err != nil {
		return nil, err
	}
	t.session = newSession(ctx, stream, t.flow)
	answer, err := t.session.ask(h)
	switch answer.(type) {
	case protocol.Welcome, protocol.PeekReply:
	case protocol.Redirect:
		t.recycle()
	default:
		t.session.close()
	}
	return answer, err
}

// compare makes the mirror exact, and plans again if it was not.
func (t *transfer) compare(w protocol.Welcome) error {
	exact := true
	for v, ours := range t.ours {
		guess := t.theirs.trees[v]
		switch {
		case !t.sends(protocol.Volume(v)) || guess != nil && guess.Root() == w.Roots[v]:
			continue
		case guess == nil:
			guess = ours
		}
		tree, err := t.session.learn(protocol.Volume(v), guess, w.Roots[v])
		if err != nil {
			return err
		}
		t.theirs.adopt(protocol.Volume(v), tree)
		exact = false
	}
	if exact && time.Since(t.plan.made) < t.lookEvery() {
		return nil
	}
	return t.survey(t.session.ctx)
}

// sends reports whether the transfer covers a volume. Inside a site, the disk's own replication does that work (X1).
func (t *transfer) sends(v protocol.Volume) bool {
	if v == protocol.Disk {
		return t.to.site != t.Self.Site()
	}
	return t.guest != nil
}

// mirrored returns the mirror, or an empty one for a receiver of which nothing is known yet.
func (t *transfer) mirrored() *mirror {
	m := &t.theirs
	for v := range protocol.Volumes {
		if t.sends(v) && m.trees[v] == nil {
			m = &mirror{trees: protocol.Trees{hashtree.New(page.Count(t.record.Spec.DiskBytes)), hashtree.New(page.Count(t.record.Spec.MemoryBytes))}}
		}
	}
	m.prepare()
	return m
}

// part ends the session, and keeps its stream for another.
func (t *transfer) part() {
	if answer, _ := t.session.ask(protocol.Bye{}); answer == any(protocol.Farewell{}) {
		t.confirmed = time.Now()
		t.recycle()
	}
}

func (t *transfer) recycle() {
	if stream := t.session.release(); stream != nil {
		t.streams.put(stream)
	}
}
