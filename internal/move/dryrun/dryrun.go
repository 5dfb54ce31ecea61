// Package dryrun forecasts a move. It sends no page, and changes neither ledger nor any standby.
package dryrun

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/move"
	"github.com/driftdesk/driftdesk/internal/move/codec"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/move/session"
	"github.com/driftdesk/driftdesk/internal/move/source"
	"github.com/driftdesk/driftdesk/internal/net/uplink"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// So many runs of so many of each volume's lacking pages are encoded. Neighbours compress together, as they do in a batch.
const sampledRuns, runPages = 128, 16

// indexWithin is how long a dry run waits for the index of what the receiver's disk holds.
const indexWithin = 3 * time.Second

// An Estimate is what a move would cost if it were requested now.
type Estimate struct {
	Refusal string // if set, the figures may be missing
	Wait    string // what would hold it up first
	Host    cluster.Node

	State, Lacking      int64 // bytes, before encoding
	Bytes, LayerBytes   int64 // on the link
	DirtyRate, LinkRate int64 // bytes a second, on the link
	Time, Freeze        time.Duration

	// Place is how many moves would be ahead of it on its links. Time includes Queued, the wait for those
	// and, if it would be late, for copies ahead.
	Place  int
	Queued time.Duration
}

// A Forecaster makes the dry runs of the desktops that its node hosts.
type Forecaster struct {
	Config  move.Config
	Streams *session.Streams

	// Read lends use a desktop's open source.
	Read func(ctx context.Context, desktop string, use func(context.Context, *source.Source) error) error

	// FlowTo returns the number of the flow that copies a desktop ahead to a site, or zero.
	FlowTo func(desktop string, site cluster.Site) uint64
}

// Run forecasts a move to a site, or to one of its nodes.
func (f Forecaster) Run(ctx context.Context, name string, site cluster.Site, node cluster.Node) (Estimate, error) {
	r := run{cfg: f.Config, route: f.Streams.Route(site, node, ""), node: node}
	r.need = func() policy.Need {
		return policy.Need{Class: policy.MoveClass, Bytes: r.prediction.Bytes, Screen: f.Config.Link.UserRate(name, site), Replaces: f.FlowTo(name, site)}
	}
	err := f.Read(ctx, name, func(ctx context.Context, s *source.Source) error {
		r.source, r.mirror = s, s.Mirror(site, protocol.Trees{})
		return r.estimate(ctx)
	})
	if refusal, ok := errors.AsType[protocol.Refusal](err); ok && refusal.Final {
		r.result.Refusal, err = refusal.Reason, nil
	}
	f.Config.Site.Do(func() {
		if state := f.Config.Site.Agent.State(); state.Pause.Err(state.Site) != nil {
			r.result.Wait = state.Pause.Err(state.Site).Error()
		} else if held := cmp.Or(state.ErrIfHeld(state.Desktop(name)), f.Config.Site.Agent.Directory().ErrIfUnwitnessed()); held != nil && site != state.Site {
			r.result.Wait = held.Error()
		} else if site == state.Site && r.result.Wait == "" && r.result.Host != "" { // the node that was asked cannot tell who lags
			if repair := f.Config.Site.Agent.AwaitsRepair(name, r.result.Host, state.Desktop(name).Stopped, false); repair != nil {
				r.result.Wait = repair.Error()
			}
		}
	})
	return r.result, err
}

type run struct {
	cfg    move.Config
	route  *session.Route
	node   cluster.Node
	source *source.Source
	mirror *source.Mirror
	need   func() policy.Need // has all that the move would be ranked by

	prediction policy.Prediction
	result     Estimate
}

func (r *run) estimate(ctx context.Context) (err error) {
	e, p := &r.result, &r.prediction
	if err := r.mirror.Scan(true); err != nil {
		return err
	}
	if err := r.peek(ctx); err != nil {
		return err
	}
	trees := r.mirror.Scanned()
	for v := range protocol.Volumes {
		if r.mirror.Covers(v) {
			e.State += int64(trees[v].Len()) * page.Size
		}
	}
	lacking := r.mirror.Lacking()
	if p.Bytes, err = r.priceRound(ctx, lacking); err != nil {
		return err
	}
	p.Pages = lacking.Len()
	e.Lacking, e.LayerBytes, e.LinkRate = int64(p.Pages)*page.Size, p.Layers, p.Rate
	if r.source.Guest() != nil {
		p.Memory = int64(trees[protocol.Memory].Len()) * page.Size
		err = r.study(ctx)
	}
	if e.DirtyRate = int64((p.Changed(policy.GaugeWindow)*p.Cost + p.Written(policy.GaugeWindow)) / policy.GaugeWindow.Seconds()); err != nil {
		return err
	}
	if e.Bytes, e.Time, e.Freeze, err = p.Run(); err != nil {
		return protocol.Refuse("%v", err)
	}
	return r.askQueue(ctx)
}

// peek finds the node that would take the desktop, and makes the mirror what that holds.
func (r *run) peek(ctx context.Context) error {
	first, err := r.route.Keeper()
	if err != nil {
		return err
	}
	flow := r.cfg.Link.Open(first)
	defer flow.Close()
	flow.Want(policy.Need{Class: policy.MoveClass, Bytes: policy.InquiryBytes}, time.Now())
	s, reply, err := session.Greet[protocol.PeekReply](ctx, r.route, flow, protocol.Peek{Hello: r.source.Hello(r.node, ledger.Coming)})
	if err != nil {
		return err
	}
	defer s.Part()
	path, err := s.Path()
	if err != nil {
		return err
	}
	p := &r.prediction
	if p.Rate, p.RTT = policy.LANRate, path.MinRTT; r.mirror.Covers(protocol.Disk) {
		p.Rate = min(r.cfg.Link.Settings().Goodput(), max(reply.Rate, 1))
	}
	for _, layer := range r.source.Record.Spec.Layers {
		if slices.Contains(reply.Lacks, layer) {
			p.Layers += r.cfg.Depot.Bytes(layer)
		}
	}
	r.result.Wait = reply.Wait
	if r.result.Host, err = r.route.Keeper(); err != nil {
		return err
	}
	r.mirror.TakeOffer(ctx, s.Offers)
	_, err = r.mirror.Correct(ctx, reply.Roots, s.Learn)
	return err
}

// askQueue joins both uplinks' queues for one round trip, to hear how long a move of this size would wait.
func (r *run) askQueue(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, 4*session.DialWithin, uplink.ErrNoScheduler)
	defer cancel()
	flow, e := r.cfg.Link.Open(r.result.Host), &r.result
	defer flow.Close()
	flow.Want(r.need(), time.Now())
	for {
		status, changed := flow.Watch()
		if status.Known {
			e.Place, e.Queued, e.Time = status.Place, status.Wait, e.Time+status.Wait
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// priceRound returns what the first round would take on the link. Only a long one has splices.
func (r *run) priceRound(ctx context.Context, lacking source.Pages) (int64, error) {
	disk, memory, err := r.priceBoth(ctx, lacking, source.NoSplices)
	rate := source.SpliceRate(r.prediction.Rate)
	if err != nil || rate == source.NoSplices || !policy.LongRound(disk+memory, rate) {
		return disk + memory, err
	}
	select {
	case <-r.mirror.Foresee(lacking[protocol.Disk], disk):
	case <-time.After(indexWithin):
	case <-ctx.Done():
	}
	disk, memory, err = r.priceBoth(ctx, lacking, rate)
	return disk + memory, err
}

func (r *run) priceBoth(ctx context.Context, pages source.Pages, rate int64) (disk, memory int64, err error) {
	if disk, err = r.price(ctx, protocol.Disk, pages[protocol.Disk], rate); err == nil {
		memory, err = r.price(ctx, protocol.Memory, pages[protocol.Memory], rate)
	}
	return disk, memory, err
}

// price returns what pages would take on the link. Content that comes twice is sent once.
func (r *run) price(ctx context.Context, v protocol.Volume, numbers []page.Number, rate int64) (int64, error) {
	const reference = 8 // bytes, about
	all, seen, trees := len(numbers), map[page.Hash]bool{}, r.mirror.Scanned()
	if v == protocol.Memory && r.mirror.Covers(protocol.Disk) { // which goes first
		for _, h := range trees[protocol.Disk].All() {
			seen[h] = true
		}
	}
	numbers = slices.DeleteFunc(slices.Clone(numbers), func(n page.Number) (again bool) {
		h := trees[v].Get(n)
		again, seen[h] = seen[h], true
		return again
	})
	sample := numbers
	if len(numbers) > sampledRuns*runPages {
		sample = nil
		for i := range sampledRuns {
			sample = append(sample, numbers[i*len(numbers)/sampledRuns:][:runPages]...)
		}
	}
	repeats := int64(all-len(numbers)) * reference
	if len(sample) == 0 {
		return repeats, nil
	}
	price, err := r.mirror.PriceBy(ctx, source.Sample{Volume: v, Pages: sample, Of: numbers, Level: codec.Good, Rate: rate})
	return repeats + int64(price*float64(len(numbers))), err
}

// study watches the desktop's memory and disk change, and refuses a runaway by the very test that a move would.
func (r *run) study(ctx context.Context) error {
	var g source.Gauge
	if _, _, err := g.Measure(ctx, r.source); err != nil {
		return err
	}
	p, touched := &r.prediction, map[page.Number]bool{}
	disk, written := g.Disk(), []page.Number(nil)
	for watched := time.Duration(0); !g.Satisfied(len(p.Spreads)); {
		if err := clock.Sleep(ctx, policy.GaugeWindow); err != nil {
			return err
		}
		changed, window, err := g.Measure(ctx, r.source)
		if err != nil {
			return err
		}
		for _, n := range changed {
			touched[n] = true
		}
		watched += window
		p.Spreads, p.Cost = append(p.Spreads, policy.Spread{In: watched, Pages: len(touched)}), g.Mean()
		if err := g.Judge(int64(len(changed)), window, p.Rate); err != nil {
			return protocol.Refuse("%v", err)
		}
		if r.mirror.Covers(protocol.Disk) {
			written = slices.Collect(hashtree.Diff(disk, g.Disk()))
			p.DiskSpreads = append(p.DiskSpreads, policy.Spread{In: watched, Pages: len(written)})
		}
	}
	if err := r.rescan(); err != nil {
		return err
	}
	if err := r.rehearse(ctx); err != nil {
		return err
	}
	bytes, err := r.price(ctx, protocol.Disk, written, source.NoSplices)
	p.DiskCost = float64(bytes) / float64(max(len(written), 1))
	return err
}

// rescan refuses a desktop whose scans are all too slow for a pause.
func (r *run) rescan() (slow error) {
	const tries = 8
	for range tries {
		began := time.Now()
		if err := r.mirror.Scan(true); err != nil {
			return err
		}
		if slow = policy.SlowScan(time.Since(began), r.prediction.RTT); slow == nil {
			return nil
		}
	}
	return protocol.Refuse("%v", slow)
}

// rehearse times the check of the memory. It tries again while that would not fit, as a move would.
func (r *run) rehearse(ctx context.Context) (err error) {
	const tries = 3
	c, guest := &r.prediction.Checks, r.source.Guest()
	if guest.Small() {
		return nil
	}
	defer pace.Wide()()
	*c = r.source.Allowances(*c)
	for try := 0; try < tries && err == nil && (try == 0 || c.Took > policy.LongestCheck/2); try++ {
		c.Took, err = guest.Rehearse(ctx)
	}
	return err
}
