package depot

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/net/wan"
	"github.com/driftdesk/driftdesk/internal/storage/image"
)

// A stream of copyService begins with a list of layers, in the form of lackService. The node checks its copies, and gets the
// rest from its own site. It answers with an empty list once it has them all durably, or with one that it cannot store.
const copyService = "layer-copy"

// vouchedFor is how long such an answer stands. It spares a crowd of moves on one image a handshake each.
const vouchedFor = 5 * time.Second

// The reasons for which Second fails.
var (
	ErrNoSecondYet = errors.New("no other node has the layers yet")
	ErrNoSecond    = errors.New("free some disk on the others, and look at their logs")
)

type vouch struct {
	node cluster.Node
	top  page.Hash
}

const askAgainAfter = 250 * time.Millisecond

// AwaitSecond holds back the first use of a desktop that has been created or recovered until another node has its layers too, as a move does.
func (d *Depot) AwaitSecond(ctx context.Context, h *site.Handle, record *ledger.Desktop) error {
	for record.NeverRanHere() {
		err := d.SecondFor(ctx, h, record.Name, record.Spec.Layers)
		if now := h.Record(record.Name); !errors.Is(err, ErrNoSecondYet) || now.Epoch != record.Epoch || now.Presence != ledger.Resident {
			return err
		}
		if err := clock.Sleep(ctx, askAgainAfter); err != nil {
			return err
		}
	}
	return nil
}

// SecondFor is Second for a desktop that is coming into the site. It asks the desktop's peers, and if they cannot, the site's other nodes.
func (d *Depot) SecondFor(ctx context.Context, h *site.Handle, name string, layers []page.Hash) error {
	var peers, spares []cluster.Node
	h.Do(func() {
		state := h.Agent.State()
		peers, spares = state.Seconders(state.Desktop(name), d.self)
	})
	if len(peers)+len(spares) == 0 {
		return ErrNoSecondYet
	}
	err := d.Second(ctx, layers, peers)
	if errors.Is(err, ErrNoSecond) {
		err = d.Second(ctx, layers, spares)
	}
	if errors.Is(err, ErrNoSecond) {
		return fmt.Errorf("only one node of site %s can store the desktop's layers: %w", d.self.Site(), err)
	}
	return err
}

// Second has the nodes copy a stack of layers from this site, and returns once one of them has it durably.
// They go on copying if that takes more than a few seconds, and ErrNoSecondYet is returned meanwhile.
func (d *Depot) Second(ctx context.Context, layers []page.Hash, nodes []cluster.Node) error {
	top := layers[len(layers)-1]
	if d.vouchedBy(nodes, top) {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var asking sync.WaitGroup
	var unable atomic.Int32
	for _, node := range nodes {
		asking.Go(func() {
			switch unstored, err := d.ask(ctx, node, copyService, layers...); {
			case err != nil:
			case len(unstored) > 0:
				unable.Add(1)
			default:
				d.mu.Lock()
				defer d.mu.Unlock()
				d.vouched[vouch{node, top}] = time.Now()
				cancel()
			}
		})
	}
	switch asking.Wait(); {
	case d.vouchedBy(nodes, top):
		return nil
	case int(unable.Load()) == len(nodes):
		return ErrNoSecond
	}
	return ErrNoSecondYet
}

func (d *Depot) vouchedBy(nodes []cluster.Node, top page.Hash) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.vouched, func(_ vouch, at time.Time) bool { return time.Since(at) > vouchedFor })
	return slices.ContainsFunc(nodes, func(node cluster.Node) bool { return !d.vouched[vouch{node, top}].IsZero() })
}

func (d *Depot) takeCopy(ctx context.Context, from cluster.Node, conn *wan.Conn) {
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(lacksWithin)) // fails only if the read will
	layers, err := readLacks(conn)
	if err != nil || from.Site() != d.self.Site() {
		return
	}
	watching, cancel := context.WithTimeout(ctx, lacksWithin)
	defer cancel()
	for _, layer := range layers {
		within := ctx
		d.mu.Lock()
		if d.urgent[layer] > 0 { // only the first to ask outlasts its stream, so that repeats do not pile up
			within = watching
		}
		d.mu.Unlock()
		if err := d.ensure(within, layer, after([]cluster.Node{from}, d.nodesOf(d.self.Site()))); err != nil {
			if _, own := errors.AsType[*image.StoreError](err); own {
				tell(conn, []page.Hash{layer})
			}
			return
		}
	}
	tell(conn, nil)
}
