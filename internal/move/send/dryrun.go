package send

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/move/codec"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
)

const (
	// A dry run watches a desktop for this many of the gauge's windows, and for longer while it looks like a runaway.
	dryWindows = 8

	// It encodes this many runs of each volume's lacking pages. Neighbours compress together, as they do in a batch.
	dryRuns, dryRun = 128, 16
)

// An Estimate is what a move would cost if it had the link to itself.
type Estimate struct {
	Refusal string // if set, the figures may be missing
	Wait    string // what would hold it up first
	Host    cluster.Node

	State, Lacking      int64 // bytes, before encoding
	Bytes, LayerBytes   int64 // on the link
	DirtyRate, LinkRate int64 // bytes a second, on the link
	Time, Freeze        time.Duration
}

// DryRun forecasts a move of a desktop that this node hosts. It sends no page, and changes neither ledger nor any standby.
func (m *Mover) DryRun(ctx context.Context, name string, site cluster.Site, node cluster.Node) (Estimate, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var o *outpost
	var paused error
	m.Site.Do(func() {
		state := m.Site.Agent.State()
		m.mu.Lock()
		defer m.mu.Unlock()
		if record := state.Desktop(name); record.HostedBy(m.Site.Agent.Self()) && record.Started && m.ctx.Err() == nil {
			o, paused = m.outpost(record), state.Pause.Err(state.Site)
			o.working.Add(1)
		}
	})
	if o == nil {
		return Estimate{}, fmt.Errorf("desktop %s is not running on %s", name, m.Self)
	}
	defer o.working.Done()
	defer context.AfterFunc(o.ctx, cancel)()
	t := &transfer{courier: newCourier(o, target{site, node}, goal{})}
	e, err := t.rehearse(ctx)
	if r, ok := errors.AsType[protocol.Refusal](err); ok && r.Final {
		e.Refusal, err = r.Reason, nil
	}
	if paused != nil {
		e.Wait = paused.Error()
	}
	return e, err
}

func (t *transfer) rehearse(ctx context.Context) (e Estimate, err error) {
	if err := t.open(ctx); err != nil {
		return e, err
	}
	if t.ours, err = t.scan(true); err != nil {
		return e, err
	}
	seen, err := t.peek(ctx)
	if err != nil {
		return e, err
	}
	e.Host, e.Wait = t.keeper, seen.Wait
	p := prediction{rate: lanRate, rtt: seen.rtt}
	if t.sends(protocol.Disk) {
		p.rate = min(t.Link.Policy().Goodput(), max(seen.Rate, 1))
	}
	for _, layer := range t.record.Spec.Layers {
		if slices.Contains(seen.Lacks, layer) {
			p.layers += t.Depot.Bytes(layer)
		}
	}
	theirs := t.mirrored()
	for v, numbers := range t.differences(theirs) {
		if !t.sends(protocol.Volume(v)) {
			continue
		}
		bytes, err := t.price(ctx, theirs, protocol.Volume(v), numbers, p.rate)
		if err != nil {
			return e, err
		}
		p.pages, p.bytes, e.State = p.pages+len(numbers), p.bytes+bytes, e.State+int64(t.ours[v].Len())*page.Size
	}
	e.Lacking, e.LayerBytes, e.LinkRate = int64(p.pages)*page.Size, p.layers, p.rate
	if t.guest != nil {
		p.memory = int64(t.ours[protocol.Memory].Len()) * page.Size
		err = t.study(ctx, &p)
	}
	e.DirtyRate = int64(p.changed(gaugeWindow) * p.cost / gaugeWindow.Seconds())
	if err != nil {
		return e, err
	}
	e.Bytes, e.Time, e.Freeze, err = p.run()
	return e, err
}

// A sighting is a peekReply, and the round trip of the stream that it came on.
type sighting struct {
	protocol.PeekReply
	rtt time.Duration
}

// peek finds the node that would take the desktop, and makes the mirror what that holds.
func (t *transfer) peek(ctx context.Context) (seen sighting, err error) {
	nodes := t.Roster.Nodes(t.to.site)
	order := rand.Perm(len(nodes))
	for try := range len(nodes) + 2 {
		if t.keeper == "" && len(nodes) > 0 {
			t.keeper = nodes[order[try%len(nodes)]]
		}
		var answer any
		switch answer, err = t.greet(ctx, protocol.Peek{Hello: t.hello(ledger.Coming)}); answer := answer.(type) {
		case protocol.PeekReply:
			defer t.part()
			socket, err := t.session.stream.Stats()
			return sighting{answer, socket.MinRTT}, cmp.Or(err, t.adopt(answer.Roots))
		case protocol.Redirect:
			t.keeper, err = answer.Node, fmt.Errorf("site %s has not settled on a node for the desktop", t.to.site)
		default:
			if r, ok := errors.AsType[protocol.Refusal](err); ok && r.Final || t.to.node != "" {
				return seen, protocol.Unexpected(answer, err)
			}
			t.keeper, err = "", protocol.Unexpected(answer, err)
		}
	}
	return seen, err
}

func (t *transfer) adopt(roots [protocol.Volumes]page.Hash) error {
	for v := range protocol.Volumes {
		if t.sends(v) {
			tree, err := t.session.learn(v, t.ours[v], roots[v])
			if err != nil {
				return err
			}
			t.theirs.adopt(v, tree)
		}
	}
	return nil
}

// price returns what pages would take on the link. Content that comes twice is sent once.
func (t *transfer) price(ctx context.Context, theirs *mirror, v protocol.Volume, numbers []page.Number, rate int64) (int64, error) {
	const reference = 8 // bytes, about
	all, seen := len(numbers), map[page.Hash]bool{}
	if v == protocol.Memory && t.sends(protocol.Disk) { // which goes first
		for _, h := range t.ours[protocol.Disk].All() {
			seen[h] = true
		}
	}
	numbers = slices.DeleteFunc(numbers, func(n page.Number) (again bool) {
		h := t.ours[v].Get(n)
		again, seen[h] = seen[h], true
		return again
	})
	sample := numbers
	if len(numbers) > dryRuns*dryRun {
		sample = nil
		for i := range dryRuns {
			sample = append(sample, numbers[i*len(numbers)/dryRuns:][:dryRun]...)
		}
	}
	repeats := int64(all-len(numbers)) * reference
	if len(sample) == 0 {
		return repeats, nil
	}
	p, err := t.pack(ctx, theirs, v, sample)
	if err != nil {
		return 0, err
	}
	defer p.release()
	return repeats + int64(len(t.encode(p.pages, rate, codec.Good)))*int64(len(numbers))/int64(len(sample)), nil
}

// study watches the desktop's memory change, and refuses a runaway by the very test that a move would.
func (t *transfer) study(ctx context.Context, p *prediction) error {
	var g gauge
	if _, _, err := g.measure(ctx, t.source); err != nil {
		return err
	}
	began, touched := g.at, map[page.Number]bool{}
	for len(p.spread) < dryWindows || g.over > 0 && len(p.spread) < dryWindows+runawayWindows {
		if err := clock.Sleep(ctx, gaugeWindow); err != nil {
			return err
		}
		last := g.last
		changed, since, err := g.measure(ctx, t.source)
		if err != nil {
			return err
		}
		for n := range hashtree.Diff(last, g.last) {
			touched[n] = true
		}
		p.spread, p.cost = append(p.spread, spread{g.at.Sub(began), len(touched)}), g.meanCost()
		if err := g.judge(changed*g.typicalCost(), since, p.rate); err != nil {
			return err
		}
	}
	return nil
}
