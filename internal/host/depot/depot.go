// Package depot gets a node the layers that its site needs, from whichever node has them, keeps them whole, and removes the rest.
package depot

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"iter"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/uplink"
	"github.com/driftdesk/driftdesk/internal/net/wan"
	"github.com/driftdesk/driftdesk/internal/policy"
	"github.com/driftdesk/driftdesk/internal/storage/image"
)

const (
	// The name of a stream tells its sender how the layer ranks on the uplinks. From protocol version 6,
	// an idle one begins with a byte that says whether the layer goes before copies ahead.
	urgentService = "layer"
	idleService   = "layer-idle"

	// nominalFetch ranks a layer, whose size on the link is not known beforehand, behind regular commuters' moves.
	nominalFetch = 256 << 20

	// starveAfter is how long a write waits for its turn. The node that asked has given up by then.
	starveAfter = time.Minute

	// A write of up to so many bytes is a refusal. It takes no turn, or a busy site could not even say that it lacks a layer.
	refusalBytes = 8
)

// errYielded ends an idle fetch that has a quicker rival.
var errYielded = errors.New("the layer is coming another way")

// A Depot is a node's library of layers, joined to the other nodes'.
type Depot struct {
	*image.Library
	self      cluster.Node
	roster    *cluster.Roster
	transport *wan.Transport
	lender    atomic.Pointer[cluster.Node] // that last answered Borrow

	mu     sync.Mutex
	urgent map[page.Hash]int                     // calls of ensure under way
	idle   map[page.Hash]context.CancelCauseFunc // the calls of ensureIdly under way
	erased map[page.Hash]func() (needed bool)    // by this daemon, with the test of whether the site wants each again

	unstored map[page.Hash]time.Time // when the disk last refused each
	vouched  map[vouch]time.Time
}

// New serves the library to other nodes.
func New(library *image.Library, self cluster.Node, roster *cluster.Roster, transport *wan.Transport, link *uplink.Link) *Depot {
	for _, service := range []string{urgentService, idleService} {
		transport.Handle(service, func(ctx context.Context, from cluster.Node, conn *wan.Conn) {
			need, err := needOf(service, conn)
			if err != nil {
				return
			}
			flow := link.Open(from)
			defer flow.Close()
			_ = library.Serve(ctx, &scheduled{conn, ctx, flow, need, time.Now()}) // the node that asked reports the failure, and tries another
		})
	}
	d := &Depot{
		Library: library, self: self, roster: roster, transport: transport,
		urgent: map[page.Hash]int{}, idle: map[page.Hash]context.CancelCauseFunc{}, erased: map[page.Hash]func() bool{},
		unstored: map[page.Hash]time.Time{}, vouched: map[vouch]time.Time{},
	}
	transport.Handle(copyService, d.takeCopy)
	transport.Handle(lendService, d.lend)
	return d
}

// OutrunsZstd implements image.Line.
func (s *scheduled) OutrunsZstd() bool { return s.flow.MayOutrun() && s.flow.Line().Fast() }

// needOf returns how the layer that a stream asks for ranks on the uplinks.
func needOf(service string, conn *wan.Conn) (_ policy.Need, err error) {
	if service == urgentService {
		return policy.Need{Class: policy.MoveClass, Bytes: nominalFetch, Blocks: true}, nil
	}
	var repays bool
	if conn.Version() >= ledger.Version6 {
		err = cmp.Or(conn.SetReadDeadline(time.Now().Add(starveAfter)), binary.Read(conn, binary.LittleEndian, &repays))
	}
	return policy.RolloutNeed(nominalFetch, repays), err
}

// scheduled is a stream whose writes take their turn on the uplinks.
type scheduled struct {
	*wan.Conn
	ctx   context.Context
	flow  *uplink.Flow
	need  policy.Need
	since time.Time
}

func (s *scheduled) Write(p []byte) (int, error) {
	if len(p) <= refusalBytes {
		return s.Conn.Write(p)
	}
	ctx, cancel := context.WithTimeout(s.ctx, starveAfter)
	defer cancel()
	s.flow.Want(s.need, s.since)
	if err := s.flow.Write(ctx, s.Conn, p); err != nil {
		return 0, err
	}
	return len(p), nil
}

// Image verifies the layers, fetches any that is missing or corrupt, and stacks them. It asks this node's
// own site first, then the likely ones, then all. An *image.MissingError names a layer that no node has.
func (d *Depot) Image(ctx context.Context, layers []page.Hash, likely ...cluster.Site) (*image.Image, error) {
	return d.stack(ctx, layers, d.sources(likely))
}

// ImageFrom is Image, but first asks nodes that are known to have the layers. Any other may hang, and is given a minute.
func (d *Depot) ImageFrom(ctx context.Context, layers []page.Hash, holders ...cluster.Node) (*image.Image, error) {
	return d.stack(ctx, layers, after(holders, d.sources(nil)))
}

// after yields the first nodes, and then the others among the rest.
func after(first []cluster.Node, rest iter.Seq[cluster.Node]) iter.Seq[cluster.Node] {
	return slices.Values(slices.Concat(first, slices.DeleteFunc(slices.Collect(rest), func(n cluster.Node) bool { return slices.Contains(first, n) })))
}

func (d *Depot) stack(ctx context.Context, layers []page.Hash, sources iter.Seq[cluster.Node]) (*image.Image, error) {
	defer d.Hold(layers...)()
	for _, layer := range layers {
		if err := d.ensure(ctx, layer, sources); err != nil {
			return nil, err
		}
	}
	return d.Open(layers)
}

// ImageIdly is Readable for a copy that nobody waits for: it fetches in the uplinks' idle time.
func (d *Depot) ImageIdly(ctx context.Context, layers []page.Hash, likely cluster.Site) (*image.Image, error) {
	defer d.Hold(layers...)()
	for _, layer := range layers {
		for !d.Has(layer) && !d.stayGone(layer) {
			err := d.ensureIdly(image.Unhurried(ctx), layer, d.sources([]cluster.Site{likely}), false)
			if errors.Is(err, errYielded) {
				err = clock.Sleep(ctx, lookEvery)
			}
			if err != nil {
				return nil, err
			}
		}
	}
	return d.Readable(ctx, layers)
}

// ensure gets a layer at the rank of a move. It takes over from an idle fetch, and keeps what that has brought.
func (d *Depot) ensure(ctx context.Context, layer page.Hash, sources iter.Seq[cluster.Node]) error {
	defer d.Hold(layer)()
	if d.stayGone(layer) {
		return &image.MissingError{Layer: layer}
	}
	d.mu.Lock()
	d.urgent[layer]++
	if cancel := d.idle[layer]; cancel != nil {
		cancel(errYielded)
	}
	d.mu.Unlock()
	defer func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.urgent[layer]--; d.urgent[layer] == 0 {
			delete(d.urgent, layer)
		}
	}()
	return d.fetch(ctx, layer, sources, urgentService, false)
}

// stayGone reports whether the layer was erased, and is not needed again. A reader that has it open takes the erasure for rot.
func (d *Depot) stayGone(layer page.Hash) bool {
	d.mu.Lock()
	needed := d.erased[layer]
	d.mu.Unlock()
	return needed != nil && !d.Has(layer) && !needed()
}

// Readmit lets layers that were erased be fetched although the site does not need them yet, since an operator is naming them.
func (d *Depot) Readmit(layers ...page.Hash) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, layer := range layers {
		delete(d.erased, layer)
	}
}

// ensureIdly gets a layer in the uplinks' idle time, or before copies ahead if it repays that. It may fail with errYielded.
func (d *Depot) ensureIdly(ctx context.Context, layer page.Hash, sources iter.Seq[cluster.Node], repays bool) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	d.mu.Lock()
	if d.urgent[layer] > 0 || d.idle[layer] != nil {
		d.mu.Unlock()
		return errYielded
	}
	d.idle[layer] = cancel
	d.mu.Unlock()
	err := d.fetch(ctx, layer, sources, idleService, repays)
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.idle, layer)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// Mend reads every block of the node's copy of a layer, and repairs it from other nodes. It returns what was
// wrong, if anything, and an error if the copy may still be. Having no copy is an *image.MissingError and no damage.
func (d *Depot) Mend(ctx context.Context, layer page.Hash) (damage *image.CorruptError, err error) {
	err = d.Scrub(ctx, layer)
	if damage, corrupt := errors.AsType[*image.CorruptError](err); corrupt {
		return damage, d.ensure(ctx, layer, d.sources(nil))
	}
	return nil, err
}

// Readable is Image without the wait for a full check, which each block gets as it is read.
func (d *Depot) Readable(ctx context.Context, layers []page.Hash) (*image.Image, error) {
	if img, err := d.Open(layers); err == nil {
		return img, nil
	}
	return d.Image(ctx, layers)
}

func (d *Depot) sources(likely []cluster.Site) iter.Seq[cluster.Node] {
	return d.nodesOf(slices.Concat([]cluster.Site{d.self.Site()}, likely, d.roster.Sites())...)
}

// nodesOf yields each other node of the sites once: site by site, and at random within each.
func (d *Depot) nodesOf(sites ...cluster.Site) iter.Seq[cluster.Node] {
	return func(yield func(cluster.Node) bool) {
		asked := map[cluster.Node]bool{d.self: true}
		for _, site := range sites {
			nodes := d.roster.Nodes(site)
			for _, i := range rand.Perm(len(nodes)) {
				if !asked[nodes[i]] && !yield(nodes[i]) {
					return
				}
				asked[nodes[i]] = true
			}
		}
	}
}

func (d *Depot) dialer(service string, repays bool) func(context.Context, cluster.Node) (net.Conn, error) {
	return func(ctx context.Context, node cluster.Node) (net.Conn, error) {
		conn, err := d.transport.Dial(ctx, node, service)
		if err == nil && service == idleService && conn.Version() >= ledger.Version6 {
			_ = binary.Write(conn, binary.LittleEndian, repays) // the request would fail too
		}
		return conn, err
	}
}
