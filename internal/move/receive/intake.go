package receive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/parallel"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/replica"
	"github.com/driftdesk/driftdesk/internal/move/catalog"
	"github.com/driftdesk/driftdesk/internal/move/preload"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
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

var errNotReady = errors.New("its site's ledger or disk is not ready")

// An intake is the receiving end of one session.
type intake struct {
	*Receiver
	conn    *wan.Conn
	from    cluster.Node
	hello   protocol.Hello
	name    string
	local   bool // the move is inside the site, so the disk is here already (X1)
	express chan protocol.Step
	cancel  context.CancelFunc
	ended   chan struct{}

	began   clock.Time
	term    store.Term
	image   *image.Image
	offer   *catalog.Offer
	overlay *replica.Replica
	standby *standby.Memory // a move inside the site leaves it as it is, since that is what other sites hold
	release func()          // the standby
	endHush func()
	loader  *preload.Loader
	bedtime chan struct{} // is signalled when a sleeper's load is asked for
	steps   sequence
	effort  effort
	stepped atomic.Bool // a step has come, so the sender knows what the copy holds
	arrived bool
	counted bool // among the receiver's inbound
	workers sync.WaitGroup

	pipeline pipeline
}

func (in *intake) write(frame any) error {
	_, err := in.conn.Write(protocol.Frames.Frame(frame))
	return err
}

// run returns the frame that ends the session.
func (in *intake) run(ctx context.Context) (any, error) {
	in.began = clock.Now()
	if err := in.hello.Check(in.Site.Record(in.name).Spec, in.local); err != nil {
		return nil, err
	}
	if err := in.allowed(false); err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancelCause(ctx)
	var watching sync.WaitGroup
	defer watching.Wait()
	defer stop(nil)
	keeper, err := in.place(ctx, func() { watching.Go(func() { stop(in.watch(ctx)) }) })
	if err != nil || keeper != in.Self {
		return protocol.Redirect{Node: keeper}, err
	}
	if err := cmp.Or(in.runnable(ctx), in.mayCutOver(in.Site.Record(in.name).Highest)); err != nil {
		return nil, err
	}
	if err := in.open(ctx); err != nil {
		return nil, err
	}
	if in.bedtime = make(chan struct{}, 1); in.hello.Load {
		in.load()
	}
	defer in.offerLayers(ctx)()
	w := protocol.Welcome{Replicas: protocol.HostFirst(in.Self, in.Site.Record(in.name)), Ahead: in.hello.Ahead, Dense: parallel.Idle(), Saves: in.hello.Save != page.Absent}
	w.Bare = in.hello.Worth < ledger.Coming && in.bare()
	for v := range protocol.Volumes {
		w.Roots[v] = in.tree(v).Root()
	}
	if err := in.write(w); err != nil {
		return nil, err
	}
	return protocol.Farewell{}, in.follow(ctx)
}

// place has the site choose the desktop's keeper, and if that is this node, calls placed and waits for its replica.
func (in *intake) place(ctx context.Context, placed func()) (_ cluster.Node, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, placeWithin, errNotReady)
	defer cancel()
	defer func() {
		if errors.Is(err, errNotReady) {
			in.Site.Do(func() { err = cmp.Or(in.Site.Agent.Hindrance(in.name), err) })
		}
	}()
	if !in.local {
		record, err := in.keep(ctx)
		if err != nil {
			return "", err
		}
		if in.term = record.Term; record.Host.Node != in.Self {
			return record.Host.Node, nil
		}
	}
	placed()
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
	in.Site.Do(func() { in.Site.Agent.Directory().Greeted(in.from, h.Sighting) })
	known := record.Presence == ledger.Away && record.Spec.Equal(h.Spec) && len(record.Replicas) > 0
	if h.Worth < ledger.Coming {
		var live bool
		in.Site.Do(func() {
			state := in.Site.Agent.State()
			keeper := record.Host.Node
			live = state.Live(record.Host) && !state.Ailing(keeper) && (h.DiskOnly || state.CanRun(keeper, h.Spec)) && state.Receives(keeper) == nil && !state.Orphaned(record)
		})
		valued := record.Worth == h.Worth && time.Since(record.Valued) < revalueAfter
		if h.DiskOnly { // which takes an entry every twelve hours
			valued = record.WorthAt(time.Now()) >= 0.95*h.Worth && record.Fed >= h.Sighting.Epoch
		}
		if known && live && !record.Revoked && valued {
			return record, nil
		}
		if !known && !in.Shelf.Admits(ctx, h.Worth, h.Size) {
			return nil, protocol.Refuse("%s has no room within its quota for a standby worth %.2f", in.Self, h.Worth)
		}
	}
	keep, displacing := h.Keep(), h.Keep()
	displacing.Bytes = 0 // lesser standbys give way as it comes
	err := in.Site.Apply(ctx, keep)
	if errors.Is(err, ledger.ErrFull) && in.wouldKeep(displacing) && in.Shelf.CanMakeRoom(ctx, h.Worth, h.Size) {
		keep = displacing
		err = in.Site.Apply(ctx, keep)
	}
	if errors.Is(err, ledger.ErrFull) || errors.Is(err, ledger.ErrDraining) {
		return nil, protocol.Refusal{Reason: err.Error(), Final: true, Keeps: known && errors.Is(err, ledger.ErrDraining)}
	}
	if err == nil {
		in.Site.Do(func() {
			state := in.Site.Agent.State()
			record = state.Desktop(in.name)
			if chosen, refused := state.Rehearse(keep, time.Now()); refused == nil && chosen != record.Host.Node {
				err = fmt.Errorf("its standby is being copied to %s, which is to keep it", chosen)
			}
		})
	}
	return record, err
}

func (in *intake) wouldKeep(keep ledger.Keep) bool {
	var refusal error
	in.Site.Do(func() { _, refusal = in.Site.Agent.State().Rehearse(keep, time.Now()) })
	return refusal == nil
}

// open checks the layers, and takes the standby's memory.
func (in *intake) open(ctx context.Context) (err error) {
	defer reassure(ctx, func() bool { return !in.Site.DiskHangs() }, in.write)()
	if in.hello.DiskOnly {
		if in.image, err = in.Depot.ImageIdly(ctx, in.hello.Spec.Layers, in.from.Site()); err != nil {
			return err
		}
		return in.awaitSecondLayers(ctx)
	}
	if err := in.getLayers(ctx); err != nil {
		return err
	}
	take := in.Shelf.Take
	if in.local { // the sender is quicker to bring what it lacks
		take = in.Shelf.TakeAsItIs
	}
	in.standby, in.release, err = take(ctx, in.name, in.hello.Spec, in.image)
	if err != nil {
		return err
	}
	in.standby.Lost()                  // the welcome tells the sender of all that was lost before
	if in.local && !in.hello.Stopped { // its pages go straight into the process
		return in.seed(ctx)
	}
	return nil
}

// follow does what the sender says, until bye.
func (in *intake) follow(ctx context.Context) error {
	type result struct {
		frame any
		room  []byte // borrowed
		err   error
	}
	stream := make(chan result, 2)
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	if in.pipeline = newPipeline(stop); in.bringsSave() {
		in.workers.Go(func() { in.pipeline.fail(in.bed(ctx)) })
	}
	in.workers.Go(func() {
		for more := true; more; {
			var r result
			r.frame, r.err = protocol.Frames.ReadFrameIn(in.conn, func(size int) []byte {
				r.room = page.Borrow(page.Count(int64(size)))
				return r.room[:size]
			})
			_, last := r.frame.(protocol.Bye)
			select {
			case stream <- r:
				more = r.err == nil && !last
			case <-ctx.Done():
				return
			}
		}
	})
	defer reassure(ctx, in.effort.slow, in.write)()
	for {
		var err error
		select {
		case <-ctx.Done():
			in.effort.begin()
			err = context.Cause(ctx)
		case st := <-in.express:
			in.effort.begin()
			err = in.takeExpress(ctx, st)
		case <-in.loader.Ready():
			in.effort.begin()
			if err = in.pipeline.drain(ctx); err == nil {
				err = in.finishLoad(ctx)
			}
		case r := <-stream:
			in.effort.begin()
			switch frame := r.frame.(type) {
			case protocol.Bye:
				return in.pipeline.drain(ctx)
			case protocol.Describe:
				err = in.describe(frame, in.tree)
			case protocol.Step:
				err = in.take(ctx, frame, r.room)
			default:
				err = protocol.Unexpected(frame, r.err)
				_ = in.pipeline.drain(ctx) // what has come need not be sent again
			}
		}
		in.effort.rest()
		if err != nil {
			_ = in.conn.SetReadDeadline(time.Now()) // to end the reader
			return err
		}
	}
}

// takeExpress asks for any step that this one has overtaken. They leave in order, so that one is most likely lost.
func (in *intake) takeExpress(ctx context.Context, st protocol.Step) error {
	for _, seq := range in.steps.gaps(st.Seq) {
		if err := in.write(protocol.Missed{Seq: seq}); err != nil {
			return err
		}
	}
	return in.take(ctx, st, nil)
}

func (in *intake) describe(q protocol.Describe, tree func(protocol.Volume) *hashtree.Tree) error {
	if len(q.Branches) > protocol.MaxBranches || q.Volume >= protocol.Volumes {
		return fmt.Errorf("cannot describe %d branches of volume %d", len(q.Branches), q.Volume)
	}
	children, err := tree(q.Volume).Children(q.Branches)
	if err != nil {
		return err
	}
	others, matched := hashtree.Abridge(children, q.Hints)
	return in.write(protocol.Described{Children: others, Matched: matched})
}

// close lets go of all but the copy itself.
func (in *intake) close() {
	in.workers.Wait()
	if in.loader.Discard(); in.counted {
		in.inbound.Add(-1)
	}
	if in.release != nil {
		in.release()
		in.release = nil
	}
}

// watch returns once the session is no longer allowed. It runs beside the session, which may be waiting for a slow disk.
func (in *intake) watch(ctx context.Context) (err error) {
	for since := in.Site.Record(in.name).Highest; err == nil; {
		if err = clock.Sleep(ctx, ordersEvery); err == nil {
			err = cmp.Or(in.wellEnough(since), in.allowed(true), in.mayCutOver(since))
		}
	}
	return err
}

// allowed is the receiver's side of hold. It also ends a session that was placed here before
// a drain began, this node filled or began to ail, or another became the keeper, so that it is placed anew or refused.
func (in *intake) allowed(placed bool) (err error) {
	in.Site.Do(func() {
		state := in.Site.Agent.State()
		d := state.Desktop(in.name)
		if outdated := in.Site.Agent.ErrIfOutdated(in.from.Site()); outdated != nil {
			err = protocol.Refuse("%v", outdated)
			return
		}
		if in.local || d.Attempt != nil || d.Presence == ledger.Resident {
			return
		}
		switch paused := state.Pause.Err(state.Site); {
		case (in.hello.Ahead || in.hello.DiskOnly || in.bringsSave()) && in.Site.Agent.Joined() == 0: // so its ledger may show an early version, and a refusal is final
			err = errors.New("it has yet to join its site")
		case in.hello.Ahead && in.Site.Agent.ErrIfNoneAhead(in.hello.Spec) != nil:
			err = protocol.Refuse("%v", in.Site.Agent.ErrIfNoneAhead(in.hello.Spec))
		case in.hello.DiskOnly && state.Version < ledger.Version6:
			err = protocol.Refuse("an off-site copy %v %s", ledger.ErrTooNew, state.Site)
		case in.bringsSave() && state.ErrIfNoSleep() != nil:
			err = protocol.Refuse("moving a desktop that is asleep %v %s: wake it first", ledger.ErrTooNew, state.Site)
		case paused != nil:
			err = protocol.Refusal{Reason: paused.Error(), Held: true}
		case !placed:
		case !d.KeptBy(in.Site.Agent.Self()):
			err = errors.New("it no longer keeps the standby")
		case !in.hello.DiskOnly && in.Site.Agent.CrowdedOut(in.name, in.began):
			err = errors.New("it no longer has the memory to run the desktop")
		case state.Ailing(in.Self) && in.betterKeeper(state):
			err = errors.New("it is ailing, and another node can keep the standby")
		default:
			err = state.Receives(in.Self)
		}
	})
	return err
}

func (in *intake) betterKeeper(state *ledger.State) bool {
	chosen, err := state.Rehearse(in.hello.Keep(), time.Now())
	return err == nil && chosen != in.Self
}

// ordersEvery is how often a session looks for a pause or a drain that has begun at its receiver.
const ordersEvery = 250 * time.Millisecond
