package receive

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
)

// show answers a dry run, and returns the frame that ends its session. It works on its own
// copies of the trees, so the desktop's transfers go on beside it.
func (in *intake) show(ctx context.Context) (any, error) {
	h := in.hello
	if err := h.Check(in.Site.Record(in.name).Spec, in.local); err != nil {
		return nil, err
	}
	answer := protocol.PeekReply{Rate: in.Link.Settings().Inwards().Goodput()}
	held := protocol.Trees{hashtree.New(page.Count(h.Spec.DiskBytes)), hashtree.New(page.Count(h.Spec.MemoryBytes))}
	var keeper cluster.Node
	err := context.Canceled
	in.Site.Do(func() {
		state := in.Site.Agent.State()
		keeper, err = state.Rehearse(h.Keep(), time.Now())
		if paused := state.Pause.Err(state.Site); paused != nil {
			answer.Wait = paused.Error()
		} else if short := state.ShortfallAhead(state.Desktop(in.name), h.On, h.Pairs); short != nil && !h.Stopped {
			answer.Wait = short.Error()
		} else if repair := in.Site.Agent.AwaitsRepair(in.name, in.Self, h.Stopped, h.Pairs); repair != nil {
			answer.Wait = repair.Error()
		} else if cutOff := in.errIfCutOff(h); cutOff != nil {
			answer.Wait = cutOff.Error()
		}
		answer.Lacks = slices.DeleteFunc(slices.Clone(h.Spec.Layers), func(layer page.Hash) bool { return state.Uses(layer) })
		if record, overlay := state.Desktop(in.name), in.Site.Agent.Replica(in.name); record.Spec.ID == h.Spec.ID && record.Spec.DiskBytes == h.Spec.DiskBytes && overlay != nil {
			held[protocol.Disk] = overlay.Tree()
		}
	})
	switch {
	case errors.Is(err, ledger.ErrFull), errors.Is(err, ledger.ErrDraining):
		return nil, protocol.Refuse("%v", err)
	case err != nil || keeper != in.Self:
		return protocol.Redirect{Node: keeper}, err
	}
	if err := in.runnable(ctx); err != nil {
		return nil, err
	}
	answer.Lacks = slices.DeleteFunc(answer.Lacks, in.Depot.Has)
	if !in.local {
		if tree := in.Shelf.Tree(ctx, in.name, h.Spec); tree != nil {
			held[protocol.Memory] = tree
		}
	}
	for v, tree := range held {
		answer.Roots[v] = tree.Root()
	}
	defer in.offerLayers(ctx)()
	for err = in.write(answer); err == nil; {
		var frame any
		switch frame, err = protocol.Frames.ReadFrame(in.conn); frame := frame.(type) {
		case protocol.Bye:
			return protocol.Farewell{}, nil
		case protocol.Describe:
			err = in.describe(frame, func(v protocol.Volume) *hashtree.Tree { return held[v] })
		default:
			err = protocol.Unexpected(frame, err)
		}
	}
	return nil, err
}
