package precopy

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/replica"
	"github.com/driftdesk/driftdesk/internal/move/standby"
	"github.com/driftdesk/driftdesk/internal/net/wan"
	"github.com/driftdesk/driftdesk/internal/storage/image"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

const (
	placeWithin = 3 * time.Second
	poll        = 2 * time.Millisecond

	// revalueAfter spares the ledger an entry for each refresh of a standby.
	revalueAfter = time.Hour
)

// An intake is the receiving end of one session.
type intake struct {
	*Receiver
	conn    *wan.Conn
	from    cluster.Node
	hello   hello
	name    string
	local   bool // the move is inside the site, so the disk is here already (X1)
	express chan step
	cancel  context.CancelFunc
	ended   chan struct{}

	term    store.Term
	image   *image.Image
	overlay *replica.Replica
	standby *standby.Memory
	release func() // the standby
	loader  *loader
	steps   sequence
	arrived bool
	counted bool // among the mover's inbound
	reader  sync.WaitGroup
}

func (in *intake) write(frame any) error {
	_, err := in.conn.Write(frames.Frame(frame))
	return err
}

// run returns the frame that ends the session.
func (in *intake) run(ctx context.Context) (any, error) {
	if err := in.hello.check(in.Site.Record(in.name).Spec, in.local); err != nil {
		return nil, err
	}
	if err := in.allowed(false); err != nil {
		return nil, err
	}
	keeper, err := in.place(ctx)
	if err != nil || keeper != in.Self {
		return redirect{keeper}, err
	}
	if err := in.Machines.Check(in.name, in.hello.Spec); err != nil && !in.hello.Stopped {
		return nil, refuse("%s cannot run the desktop: %v", in.Self, err)
	}
	if err := in.open(ctx); err != nil {
		return nil, err
	}
	if in.hello.Load {
		in.load()
	}
	w := welcome{Replicas: hostFirst(in.Self, in.Site.Record(in.name))}
	for v := range volumes {
		w.Roots[v] = in.tree(v).Root()
	}
	if err := in.write(w); err != nil {
		return nil, err
	}
	return farewell{}, in.follow(ctx)
}

func hostFirst(host cluster.Node, record *ledger.Desktop) []cluster.Node {
	return append([]cluster.Node{host}, slices.DeleteFunc(ledger.NodesOf(record.Replicas), func(n cluster.Node) bool { return n == host })...)
}

// place has the site choose the desktop's keeper, and if that is this node, waits for its replica.
func (in *intake) place(ctx context.Context) (cluster.Node, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, placeWithin, errors.New("its site's ledger or disk is not ready"))
	defer cancel()
	if !in.local {
		record, err := in.keep(ctx)
		if err != nil {
			return "", err
		}
		if in.term = record.Term; record.Host.Node != in.Self {
			return record.Host.Node, nil
		}
	}
	for {
		in.Site.Do(func() {
			if in.overlay = in.Site.Agent.Replica(in.name); !in.local {
				in.overlay = in.Site.Agent.Standby(in.name, in.term)
			}
		})
		if in.overlay != nil {
			return in.Self, nil
		}
		if err := clock.Sleep(ctx, poll); err != nil {
			return "", err
		}
	}
}

func (in *intake) keep(ctx context.Context) (*ledger.Desktop, error) {
	h, record := in.hello, in.Site.Record(in.name)
	known := record.Presence == ledger.Away && record.Spec.ID == h.Spec.ID && len(record.Replicas) > 0
	if h.Worth < ledger.Coming {
		var live bool
		in.Site.Do(func() {
			live = in.Site.Agent.State().Live(record.Host) && in.Site.Agent.State().Receives(record.Host.Node) == nil
		})
		if known && live && !record.Revoked && record.Worth == h.Worth && time.Since(record.Valued) < revalueAfter {
			return record, nil
		}
		if !known && !in.Shelf.Admits(h.Worth, h.Size) {
			return nil, refuse("%s has no room within its quota for a standby worth %.2f", in.Self, h.Worth)
		}
	}
	err := in.Site.Apply(ctx, h.keep())
	if errors.Is(err, ledger.ErrFull) || errors.Is(err, ledger.ErrDraining) {
		return nil, refuse("%v", err)
	}
	return in.Site.Record(in.name), err
}

// open checks the layers, and takes the standby's memory.
func (in *intake) open(ctx context.Context) (err error) {
	defer in.reassure()()
	in.image, err = in.Depot.Image(ctx, in.hello.Spec.Layers, in.from.Site())
	if _, missing := errors.AsType[*image.MissingError](err); missing || errors.Is(err, image.ErrWrongParent) {
		return refuse("%s cannot get the desktop's image: %v", in.Self, err)
	} else if err != nil {
		return err
	}
	in.standby, in.release, err = in.Shelf.Take(ctx, in.name, in.hello.Spec, in.image)
	if err == nil {
		in.standby.Lost() // the welcome tells the sender of all that was lost before
	}
	return err
}

// reassure tells the sender that an answer is coming, until stop is called.
func (in *intake) reassure() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var telling sync.WaitGroup
	telling.Go(func() {
		for clock.Sleep(ctx, silentAtMost/4) == nil && in.write(working{}) == nil { //nolint:revive // the condition does the work
		}
	})
	return func() {
		cancel()
		telling.Wait()
	}
}

// follow does what the sender says, until bye.
func (in *intake) follow(ctx context.Context) error {
	type result struct {
		frame any
		err   error
	}
	stream := make(chan result, 2)
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	in.reader.Go(func() {
		for more := true; more; {
			frame, err := frames.ReadFrame(in.conn)
			_, last := frame.(bye)
			select {
			case stream <- result{frame, err}:
				more = err == nil && !last
			case <-ctx.Done():
				return
			}
		}
	})
	orders := time.NewTicker(ordersEvery)
	defer orders.Stop()
	for {
		var err error
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-orders.C:
			err = in.allowed(true)
		case st := <-in.express:
			err = in.takeExpress(ctx, st)
		case <-in.loader.ready():
			err = in.finishLoad()
		case r := <-stream:
			switch frame := r.frame.(type) {
			case bye:
				return nil
			case describe:
				err = in.describe(frame, in.tree)
			case step:
				err = in.take(ctx, frame)
			default:
				err = unexpected(frame, r.err)
			}
		}
		if err != nil {
			_ = in.conn.SetReadDeadline(time.Now()) // to end the reader
			return err
		}
	}
}

// takeExpress asks for any step that this one has overtaken. They leave in order, so that one is most likely lost.
func (in *intake) takeExpress(ctx context.Context, st step) error {
	for _, seq := range in.steps.gaps(st.Seq) {
		if err := in.write(missed{seq}); err != nil {
			return err
		}
	}
	return in.take(ctx, st)
}

func (in *intake) describe(q describe, tree func(volume) *hashtree.Tree) error {
	if len(q.Branches) > maxBranches || q.Volume >= volumes {
		return fmt.Errorf("cannot describe %d branches of volume %d", len(q.Branches), q.Volume)
	}
	children, err := tree(q.Volume).Children(q.Branches)
	if err != nil {
		return err
	}
	return in.write(described{children})
}

// close lets go of all but the copy itself.
func (in *intake) close() {
	in.reader.Wait()
	if in.loader.discard(); in.counted {
		in.mover.inbound.Add(-1)
	}
	if in.release != nil {
		in.release()
		in.release = nil
	}
}
