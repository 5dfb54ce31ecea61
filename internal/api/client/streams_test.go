package client_test

import (
	"context"
	"errors"
	"io"
	"iter"
	"net"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apitest"
	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/guest/nbd"
	"github.com/driftdesk/driftdesk/internal/guest/nbd/nbdtest"
	"github.com/driftdesk/driftdesk/internal/storage/image"
)

// A flaky node reports one round on each stream, and ends the first two streams badly.
type flaky struct {
	apiv1.UnimplementedDriftdeskServiceHandler
	ids chan string
}

func (f flaky) WatchMove(ctx context.Context, r *apiv1.WatchMoveRequest, stream *connect.ServerStream[apiv1.WatchMoveResponse]) error {
	f.ids <- r.GetId()
	move := &apiv1.Move{Id: "m1", Round: uint32(len(f.ids)), State: apiv1.MoveState_MOVE_STATE_COPYING}
	if move.Round == 3 {
		move.State = apiv1.MoveState_MOVE_STATE_REFUSED
	}
	err := stream.Send(&apiv1.WatchMoveResponse{Move: move})
	if move.Round == 1 {
		<-ctx.Done()
	}
	return err
}

func TestFollowMoveOutlivesItsStreams(t *testing.T) {
	c, node := apitest.NewCluster(t), flaky{ids: make(chan string, 3)}
	first := c.Add("a/n1", node)
	c.Add("a/n2", node)
	var rounds []uint32
	move, err := client.New(c.Settings).FollowMove(t.Context(), "alice", "", func(m *apiv1.Move) {
		rounds = append(rounds, m.GetRound())
		first.CloseClientConnections()
	})
	require.NoError(t, err)
	require.Equal(t, apiv1.MoveState_MOVE_STATE_REFUSED, move.GetState())
	require.Equal(t, []uint32{1, 2, 3}, rounds)
	require.Equal(t, []string{"", "m1", "m1"}, []string{<-node.ids, <-node.ids, <-node.ids})
}

// An importer counts the bytes of complete uploads. It is unavailable for the first.
type importer struct {
	apiv1.UnimplementedDriftdeskServiceHandler
	calls, kept atomic.Uint64
}

func (i *importer) ImportImage(_ context.Context, stream *connect.ClientStream[apiv1.ImportImageRequest]) (*apiv1.ImportImageResponse, error) {
	stream.Receive()
	name := stream.Msg().GetHeader().GetName()
	if name == "taken" {
		return nil, connect.NewError(connect.CodeAlreadyExists, errors.New("the name is taken"))
	} else if i.calls.Add(1) == 1 {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("no leader"))
	}
	var total uint64
	for stream.Receive() {
		total += uint64(len(stream.Msg().GetExtent().GetData()))
		if stream.Msg().GetEnd() {
			i.kept.Add(total)
			return &apiv1.ImportImageResponse{Image: &apiv1.Image{Name: name}}, nil
		}
	}
	return nil, errors.New("no end")
}

// A source has 8 MiB of data, and then perhaps an error.
type source struct{ err error }

func (source) Size() int64 { return 16 << 20 }

func (s source) Extents() iter.Seq2[image.Extent, error] {
	return func(yield func(image.Extent, error) bool) {
		for i := range int64(8) {
			if !yield(image.Extent{Offset: i << 20, Data: make([]byte, 1<<20)}, nil) {
				return
			}
		}
		if s.err != nil {
			yield(image.Extent{}, s.err)
		}
	}
}

func TestImport(t *testing.T) {
	c, node := apitest.NewCluster(t), &importer{}
	c.Add("a/n1", node).Close()
	c.Add("a/n2", node)
	api := client.New(c.Settings)

	imported, err := api.Import(t.Context(), "debian", "", source{})
	require.NoError(t, err)
	require.Equal(t, "debian", imported.GetName())
	_, err = api.Import(t.Context(), "taken", "", source{})
	require.Equal(t, connect.CodeAlreadyExists, connect.CodeOf(err))
	_, err = api.Import(t.Context(), "cut-short", "", source{io.EOF})
	require.ErrorIs(t, err, io.EOF)
	require.EqualValues(t, 8<<20, node.kept.Load())
}

// A moving disk leaves its node at every third write.
type moving struct {
	*nbdtest.Disk
	writes atomic.Int32
}

func (m *moving) WriteAt(ctx context.Context, p []byte, off int64) error {
	if m.writes.Add(1)%3 == 0 {
		return nbd.ErrDisconnect
	}
	return m.Disk.WriteAt(ctx, p, off)
}

func TestDiskFollowsItsDesktopUntilItIsDeleted(t *testing.T) {
	disk := &moving{Disk: nbdtest.NewDisk(12)}
	var deleted atomic.Bool
	node := apitest.Disks{Serve: func(ctx context.Context, desktop string, conn net.Conn) error {
		switch {
		case desktop == "recovering":
			return connect.NewError(connect.CodeUnavailable, errors.New("no host"))
		case deleted.Load():
			return connect.NewError(connect.CodeNotFound, errors.New("no such desktop"))
		}
		return nbd.Serve(ctx, conn, func(string) (nbd.Device, error) { return disk, nil })
	}}
	c := apitest.NewCluster(t)
	servers := []*httptest.Server{c.Add("a/n1", node), c.Add("a/n2", node)}
	api := client.New(c.Settings, client.WithPatience(0))

	_, err := api.Disk(t.Context(), "recovering")
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))

	device, err := api.Disk(t.Context(), "alice")
	require.NoError(t, err)
	defer device.Close()
	for i, b := range []byte("nothing lost") {
		require.NoError(t, device.WriteAt(t.Context(), []byte{b}, int64(i)))
		if i%5 == 0 {
			servers[i%2].CloseClientConnections()
		}
	}
	require.Equal(t, "nothing lost", string(disk.Bytes()))

	deleted.Store(true)
	for _, s := range servers {
		s.CloseClientConnections()
	}
	require.Equal(t, connect.CodeNotFound, connect.CodeOf(device.Zero(t.Context(), 0, 1)))
}

func BenchmarkDisk(b *testing.B) {
	c := apitest.NewCluster(b)
	c.Add("a/n1", apitest.Disks{Serve: func(ctx context.Context, _ string, conn net.Conn) error {
		return nbd.Serve(ctx, conn, func(string) (nbd.Device, error) { return nbdtest.NewDisk(1 << 20), nil })
	}})
	device, err := client.New(c.Settings).Disk(b.Context(), "alice")
	require.NoError(b, err)
	defer device.Close()
	for name, p := range map[string][]byte{"write 4 KiB": make([]byte, 4096), "write 1 MiB": make([]byte, 1<<20)} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(p)))
			for b.Loop() {
				require.NoError(b, device.WriteAt(b.Context(), p, 0))
			}
		})
	}
}

func (*importer) GetRevision(context.Context, *apiv1.GetRevisionRequest) (*apiv1.GetRevisionResponse, error) {
	return new(apiv1.GetRevisionResponse), nil
}

// A calmConn can be ended between writes. Ending one in a write resets its stream, which then has no reason.
type calmConn struct {
	net.Conn
	writing sync.Mutex
}

func (c *calmConn) Write(p []byte) (int, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	return c.Conn.Write(p)
}

func TestAnIdleDiskConnectsAgainUnlessAnotherHasTakenItsPlace(t *testing.T) {
	opened, ends := make(chan struct{}), make(chan error)
	node := apitest.Disks{Serve: func(ctx context.Context, _ string, conn net.Conn) error {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		calm := &calmConn{Conn: conn}
		go func() {
			select {
			case opened <- struct{}{}:
				select {
				case err := <-ends:
					calm.writing.Lock()
					defer calm.writing.Unlock()
					cancel(err)
				case <-ctx.Done():
				}
			case <-ctx.Done():
			}
		}()
		_ = nbd.Serve(ctx, calm, func(string) (nbd.Device, error) { return nbdtest.NewDisk(1), nil })
		return context.Cause(ctx)
	}}
	c := apitest.NewCluster(t)
	c.Add("a/n1", node)
	device, err := client.New(c.Settings).Disk(t.Context(), "alice")
	require.NoError(t, err)
	defer device.Close()
	<-opened
	ends <- connect.NewError(connect.CodeUnavailable, errors.New("it has moved"))
	<-opened
	require.NoError(t, device.Zero(t.Context(), 0, 1))
	ends <- connect.NewError(connect.CodeAborted, errors.New("another client has it"))
	select {
	case <-opened:
		t.Fatal("it has taken the disk back")
	case <-time.After(2 * time.Second):
	}
	require.NoError(t, device.Zero(t.Context(), 0, 1))
}
