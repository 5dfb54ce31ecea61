package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/standin/probe"
	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
	"github.com/driftdesk/driftdesk/internal/lab/network"
	"github.com/driftdesk/driftdesk/internal/lab/report"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

// A fake move copies in rounds, and then freezes the desktop. Its host is always node 1.
const (
	rounds     = 10
	roundTime  = 200 * time.Millisecond
	fakeFreeze = 100 * time.Millisecond
	fakeMove   = rounds*roundTime + fakeFreeze
	fakeRepair = 2 * time.Second
)

// A fake is a cluster, its desktops and their observer, on synctest's clock. The names of
// some sites decide what happens to moves that go there.
type fake struct {
	apiv1.DriftdeskServiceClient
	run     *run
	workers sync.WaitGroup

	mu       sync.Mutex
	guests   map[string]*fakeGuest
	moves    map[string]*apiv1.Move
	downTill time.Time // requests fail until then
	repaired time.Time
	commute  *apiv1.SetCommuteRequest

	ordering sync.Mutex // the lab may give an order while it is told something
	orders   []string
}

type fakeGuest struct {
	process  probe.Process
	epoch    cluster.Epoch
	progress probe.Progress
	move     *apiv1.Move
	thaws    time.Time

	sleepAfter time.Duration
	dozing     *time.Timer
	asleep     bool
}

// playFake must be called inside a synctest bubble.
func playFake(t *testing.T, text string, requestsFailFor time.Duration) (*report.Report, *fake) {
	s, err := scenario.Parse([]byte(text))
	require.NoError(t, err)
	now := func() clock.Time { return clock.Time(time.Now().UnixNano()) }
	plan, timeline := draw(s)
	r := newRun(plan, timeline, nil, Options{Progress: io.Discard}, slog.New(slog.DiscardHandler), now)
	f := &fake{run: r, guests: map[string]*fakeGuest{}, moves: map[string]*apiv1.Move{}, downTill: time.Now().Add(requestsFailFor)}
	r.bed, r.observer, r.images = f, f, &images{layers: map[base]page.Hash{r.desktops[0].base: page.Zero}}
	failure := r.play(t.Context())
	f.workers.Wait()
	result := &report.Report{Valid: true}
	r.judge(result, r.stopListening(), failure)
	return result, f
}

func (f *fake) locked(do func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	do()
}

func (f *fake) order(args ...any) error {
	f.ordering.Lock()
	defer f.ordering.Unlock()
	f.orders = append(f.orders, fmt.Sprint(args...))
	return nil
}

func (f *fake) Expect(string, probe.Setup) error { return nil }
func (f *fake) SetFine(string, bool) error       { return nil }
func (f *fake) Snapshot(n cluster.Node) error    { return f.order("snapshot ", n) }
func (f *fake) setShaped(on bool) error          { return f.order("shaped ", on) }
func (f *fake) api(cluster.Node) api             { return f }

func (f *fake) SetProfile(_ string, p workload.Profile) error { return f.order("dirty ", p.DirtyMiBS) }

func (f *fake) Churn(_ context.Context, _ string, memory, _ float64) error {
	time.Sleep(time.Minute / 2)
	return f.order("churn ", memory)
}

func (f *fake) Spread(_ string, s workload.Spread) error {
	return f.order(fmt.Sprintf("spread %v over %v, recurring every %v", s.MemoryPercent, s.Over, s.RecurEvery))
}

func (f *fake) Patch(context.Context, string, workload.Patch) error { return f.order("patch") }

func (f *fake) Import(_ context.Context, name, _ string, _ client.Source) (*apiv1.Image, error) {
	return nil, f.order("import ", name)
}

func (f *fake) PrepareMove(_ context.Context, r *apiv1.PrepareMoveRequest) (*apiv1.PrepareMoveResponse, error) {
	return nil, f.order(fmt.Sprintf("hint %s at %v", r.GetSite(), f.run.now().Sub(f.run.began)))
}

func (f *fake) ReadBack(_ context.Context, name string) error {
	f.locked(func() { f.tell(f.guests[name], probe.Event{Kind: probe.Beat}) })
	return nil
}

func (f *fake) Nodes(site cluster.Site) []cluster.Node {
	site = cmp.Or(site, "a")
	return []cluster.Node{cluster.Node(site + "/1"), cluster.Node(site + "/2"), cluster.Node(site + "/3")}
}

// Usage has each daemon keep one core busy.
func (*fake) Usage(cluster.Node) (testbed.Usage, error) {
	return testbed.Usage{CPU: time.Duration(time.Now().UnixNano()), AnonBytes: 1 << 20}, nil
}

// stats counts a byte a millisecond out of site a.
func (f *fake) stats() (network.Stats, error) {
	return network.Stats{Traffic: map[cluster.Site]network.Traffic{"a": {Up: uint64(time.Now().UnixMilli())}}}, nil
}

func (f *fake) inject(strike) (testbed.Undo, error) {
	return func() error {
		f.locked(func() { f.repaired = time.Now().Add(fakeRepair) })
		return nil
	}, nil
}

func (f *fake) Status(context.Context, *apiv1.StatusRequest) (*apiv1.StatusResponse, error) {
	site := &apiv1.Site{Leader: "1"}
	f.locked(func() {
		if time.Now().Before(f.repaired) {
			site.DegradedDesktops = 1
		}
	})
	return &apiv1.StatusResponse{Sites: []*apiv1.Site{site}}, nil
}

func (f *fake) StackImage(context.Context, *apiv1.StackImageRequest) (*apiv1.StackImageResponse, error) {
	return nil, nil
}

func (f *fake) tell(g *fakeGuest, e probe.Event) {
	if g.asleep {
		return
	}
	e.At, e.Epoch, e.Progress = f.run.now(), g.epoch, g.progress
	f.run.hear(g.process, e)
}

func (f *fake) start(g *fakeGuest, site string) {
	g.epoch++
	g.process.Guest, g.process.Node = fmt.Sprint(g.epoch), cluster.Node(site+"/1")
	f.tell(g, probe.Event{Kind: probe.Started, Booted: g.epoch == 1, From: g.epoch - 1})
}

func (f *fake) CreateDesktop(_ context.Context, r *apiv1.CreateDesktopRequest) (*apiv1.CreateDesktopResponse, error) {
	f.locked(func() {
		g := &fakeGuest{process: probe.Process{Desktop: r.GetName()}}
		f.guests[r.GetName()] = g
		f.start(g, r.GetSite())
		f.tell(g, probe.Event{Kind: probe.Ready})
	})
	return nil, nil
}

func (*fake) SetUplink(context.Context, *apiv1.SetUplinkRequest) (*apiv1.SetUplinkResponse, error) {
	return &apiv1.SetUplinkResponse{}, nil
}

func (f *fake) RequestMove(_ context.Context, r *apiv1.RequestMoveRequest) (*apiv1.RequestMoveResponse, error) {
	if time.Now().Before(f.downTill) {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("no leader"))
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	g := f.guests[r.GetName()]
	if g.move != nil && !client.Ended(g.move) {
		g.move.State = apiv1.MoveState_MOVE_STATE_SUPERSEDED
	}
	from, to := string(g.process.Node.Site()), r.GetTo()
	m := &apiv1.Move{
		From: from, To: to, State: apiv1.MoveState_MOVE_STATE_COPYING, BytesLeft: rounds,
		SourceReplicas: []string{from + "/1", from + "/2"}, DestinationReplicas: []string{to + "/1", to + "/3"},
	}
	g.move, f.moves[r.GetId()] = m, m
	switch to {
	case from:
		m.State = apiv1.MoveState_MOVE_STATE_SKIPPED
	case "refuses":
		m.State, m.Reason = apiv1.MoveState_MOVE_STATE_REFUSED, "cannot converge"
	case "lies":
		m.State = apiv1.MoveState_MOVE_STATE_ARRIVED
	case "hangs":
	default:
		f.workers.Go(func() { f.carry(g, m) })
	}
	return &apiv1.RequestMoveResponse{Move: proto.CloneOf(m)}, nil
}

func (f *fake) carry(g *fakeGuest, m *apiv1.Move) {
	for ended := false; m.GetBytesLeft() > 0; {
		time.Sleep(roundTime)
		f.locked(func() {
			if ended = client.Ended(m); !ended {
				m.BytesLeft, m.BytesSent = m.GetBytesLeft()-1, m.GetBytesSent()+1000
				g.progress.Scheduled, g.progress.Done = g.progress.Scheduled+10, g.progress.Done+9
				f.tell(g, probe.Event{Kind: probe.Beat})
			}
		})
		if ended {
			return
		}
	}
	if f.carryAsleep(g, m) {
		return
	}
	f.locked(func() {
		g.thaws = time.Now().Add(fakeFreeze)
		f.tell(g, probe.Event{Kind: probe.Stopped})
	})
	time.Sleep(fakeFreeze)
	f.locked(func() {
		f.tell(g, probe.Event{Kind: probe.Departed})
		f.start(g, m.GetTo())
		f.tell(g, probe.Event{Kind: probe.Arrived})
		m.State = apiv1.MoveState_MOVE_STATE_ARRIVED
	})
}

// FollowMove hears of everything late, so that times taken from it would be wrong.
func (f *fake) FollowMove(ctx context.Context, _, id string, update func(*apiv1.Move)) (state *apiv1.Move, err error) {
	for err == nil && !client.Ended(state) {
		err = clock.Sleep(ctx, 37*time.Millisecond)
		f.locked(func() { state = proto.CloneOf(f.moves[id]) })
		update(state)
	}
	return state, err
}

func (f *fake) CancelMove(_ context.Context, r *apiv1.CancelMoveRequest) (*apiv1.CancelMoveResponse, error) {
	return &apiv1.CancelMoveResponse{Move: &apiv1.Move{State: apiv1.MoveState_MOVE_STATE_CANCELLED}}, f.order("cancel ", r.GetId())
}
