package probe

import (
	"bytes"
	"context"
	"net"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

var testSetup = Setup{Profile: workload.Default(), Key: workload.NewKey("k"), Seed: 3}

// observe returns an observer that expects the desktop "d", and a way to dial it as that desktop.
func observe(t *testing.T) (*Observer, <-chan Event, func() (*Conn, Orders)) {
	events := make(chan Event, 100)
	o, err := Listen(filepath.Join(t.TempDir(), "probe"), func(_ Process, e Event) { events <- e })
	require.NoError(t, err)
	require.NoError(t, o.Expect("d", testSetup))
	ended := make(chan error)
	go func() { ended <- o.Run(t.Context()) }()
	t.Cleanup(func() { require.NoError(t, <-ended) })
	return o, events, func() (*Conn, Orders) {
		conn, orders, err := Dial(t.Context(), o.path, Process{Desktop: "d"})
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		return conn, orders
	}
}

func TestEventsOutliveAProcessWithOrdersUnread(t *testing.T) {
	o, events, dial := observe(t)
	conn, orders := dial()
	require.Equal(t, Orders{Setup: testSetup}, orders)
	require.NoError(t, o.SetFine("d", true))
	sent := Event{Kind: Sent, At: 5, Epoch: 2, Request: Request{ID: 1, Write: true, First: 9, Count: 2, Prints: []Print{1, 1 << 63}}}
	for range 50 {
		require.NoError(t, conn.Report(sent))
	}
	require.NoError(t, conn.Close())
	require.Equal(t, Came, (<-events).Kind)
	for range 50 {
		require.Equal(t, sent, <-events)
	}
	gone := <-events
	require.Equal(t, Event{Kind: Gone, At: gone.At, Epoch: 2}, gone)
}

func TestAJobReachesEveryProcessUntilOneFinishesIt(t *testing.T) {
	o, _, dial := observe(t)
	source, _ := dial()
	done := make(chan error)
	go func() { done <- o.ReadBack(t.Context(), "d") }()
	orders, err := source.Next()
	require.NoError(t, err)
	require.Equal(t, workload.Job{ID: 1, ReadBack: true}, orders.Job)
	require.Zero(t, orders.Profile.DiskWriteKiBS)

	destination, same := dial()
	require.Equal(t, orders, same)
	require.NoError(t, destination.Report(Event{Kind: Finished, Job: 1}))
	require.NoError(t, <-done)
	_, orders = dial()
	require.Zero(t, orders.Job)
}

func TestRefusals(t *testing.T) {
	o, _, _ := observe(t)
	_, _, err := Dial(t.Context(), o.path, Process{Desktop: "other"})
	require.ErrorIs(t, err, ErrStranger)
	require.ErrorIs(t, o.SetFine("other", true), ErrStranger)
	require.ErrorContains(t, o.Expect("d", testSetup), "already")
	require.ErrorContains(t, o.SetProfile("d", workload.Profile{}), "memory_mib")
	require.ErrorContains(t, o.Churn(t.Context(), "d", 101, 0), "from 0 to 100")
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, o.Churn(ctx, "d", 1, 1), context.Canceled)
}

// An expiring connection ends a context just as its first orders come.
type expiring struct {
	net.Conn
	orders bytes.Buffer
	expire func()
}

func (e *expiring) Read(p []byte) (int, error) { e.expire(); return e.orders.Read(p) }
func (*expiring) Write(p []byte) (int, error)  { return len(p), nil }
func (*expiring) Close() error                 { return nil }

func TestAGreetingWhoseTimeRunsOutGivesNoClosedConnection(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	conn := &expiring{expire: cancel}
	require.NoError(t, writeFrame(&conn.orders, Orders{Setup: testSetup}))
	_, _, err := greet(ctx, conn, Process{Desktop: "d"})
	require.ErrorIs(t, err, context.Canceled)
}

func FuzzReadFrame(f *testing.F) {
	var seed bytes.Buffer
	require.NoError(f, writeFrame(&seed, Event{Kind: Answered, Request: Request{Prints: []Print{1}}}))
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		var e, again Event
		if readFrame(bytes.NewReader(data), &e) != nil {
			return
		}
		var frame bytes.Buffer
		require.NoError(t, writeFrame(&frame, e))
		require.NoError(t, readFrame(&frame, &again))
		require.Equal(t, e.Digest, again.Digest)
	})
}
