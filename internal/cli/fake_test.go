package cli

import (
	"bytes"
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"google.golang.org/protobuf/proto"

	"github.com/driftdesk/driftdesk/internal/api/apitest"
	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/guest/nbd"
	"github.com/driftdesk/driftdesk/internal/guest/nbd/nbdtest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// A fakeNode answers from its fields, and keeps the last request that would change anything.
type fakeNode struct {
	apitest.Disks
	sites    []*apiv1.Site
	desktop  *apiv1.Desktop
	silent   []string
	move     []*apiv1.Move  // the states that a watcher sees
	drain    []*apiv1.Drain // likewise
	watching func()
	disk     *nbdtest.Disk
	deleted  bool

	mu   sync.Mutex // guards last
	last proto.Message
}

func (f *fakeNode) keep(m proto.Message) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.last = m
}

func (f *fakeNode) request() proto.Message {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.last
}

// fakeCluster makes $DRIFTDESK_CLIENT lead to harbor/n1 and downtown/n1, in that order.
func fakeCluster(t *testing.T, harbor, downtown *fakeNode) (stopHarbor func()) {
	for _, f := range []*fakeNode{harbor, downtown} {
		f.Serve = func(ctx context.Context, _ string, conn net.Conn) error {
			if f.deleted {
				return connect.NewError(connect.CodeNotFound, errors.New("there is no desktop alice"))
			}
			return nbd.Serve(ctx, conn, func(string) (nbd.Device, error) { return f.disk, nil })
		}
	}
	c := apitest.NewCluster(t)
	first := c.Add("harbor/n1", harbor)
	c.Add("downtown/n1", downtown)
	settings, err := toml.Marshal(c.Settings)
	require.NoError(t, err)
	t.Setenv(clientVariable, writeFile(t, settings))
	return func() {
		first.CloseClientConnections()
		first.Close()
	}
}

func writeFile(t *testing.T, content []byte) string {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}

type outcome struct {
	code           int
	stdout, stderr string
}

func invoke(ctx context.Context, line string) outcome {
	var stdout, stderr bytes.Buffer
	code := Run(ctx, strings.Fields(line), &stdout, &stderr)
	return outcome{code, stdout.String(), stderr.String()}
}

func succeed(t *testing.T, line string) string {
	o := invoke(t.Context(), line)
	require.Zero(t, o.code, o.stderr)
	return o.stdout
}

func (f *fakeNode) Status(context.Context, *apiv1.StatusRequest) (*apiv1.StatusResponse, error) {
	return &apiv1.StatusResponse{Sites: f.sites}, nil
}

func (f *fakeNode) ImportImage(ctx context.Context, stream *connect.ClientStream[apiv1.ImportImageRequest]) (*apiv1.ImportImageResponse, error) {
	stream.Receive()
	header := stream.Msg().GetHeader()
	f.keep(header)
	for stream.Receive() {
		extent := stream.Msg().GetExtent()
		_ = f.disk.WriteAt(ctx, extent.GetData(), int64(extent.GetOffset()))
	}
	return &apiv1.ImportImageResponse{Image: &apiv1.Image{Name: header.GetName(), SizeBytes: header.GetSizeBytes()}}, stream.Err()
}

func (f *fakeNode) StackImage(_ context.Context, r *apiv1.StackImageRequest) (*apiv1.StackImageResponse, error) {
	return &apiv1.StackImageResponse{Image: &apiv1.Image{Name: r.GetName(), Site: r.GetSite(), Layers: r.GetLayers()}}, nil
}

func (f *fakeNode) ListImages(_ context.Context, r *apiv1.ListImagesRequest) (*apiv1.ListImagesResponse, error) {
	return &apiv1.ListImagesResponse{Images: []*apiv1.Image{{Name: "debian", Site: r.GetSite(), Layers: []string{strings.Repeat("ab", 32)}}}}, nil
}

func (f *fakeNode) CreateDesktop(_ context.Context, r *apiv1.CreateDesktopRequest) (*apiv1.CreateDesktopResponse, error) {
	f.keep(r)
	return &apiv1.CreateDesktopResponse{Desktop: f.desktop}, nil
}

func (f *fakeNode) ListDesktops(context.Context, *apiv1.ListDesktopsRequest) (*apiv1.ListDesktopsResponse, error) {
	return &apiv1.ListDesktopsResponse{Desktops: []*apiv1.Desktop{f.desktop}, UnreachableSites: f.silent}, nil
}

func (f *fakeNode) GetDesktop(_ context.Context, r *apiv1.GetDesktopRequest) (*apiv1.GetDesktopResponse, error) {
	if r.GetName() != f.desktop.GetName() && !r.GetWithDeleted() { // an order may name any
		return nil, connect.NewError(connect.CodeNotFound, errors.New("no such\ndesktop\x1b[2J"))
	}
	return &apiv1.GetDesktopResponse{Desktop: f.desktop}, nil
}

func (f *fakeNode) StartDesktop(_ context.Context, r *apiv1.StartDesktopRequest) (*apiv1.StartDesktopResponse, error) {
	f.keep(r)
	return &apiv1.StartDesktopResponse{Desktop: f.desktop}, nil
}

func (f *fakeNode) StopDesktop(_ context.Context, r *apiv1.StopDesktopRequest) (*apiv1.StopDesktopResponse, error) {
	f.keep(r)
	return &apiv1.StopDesktopResponse{Desktop: f.desktop}, nil
}

func (f *fakeNode) DeleteDesktop(_ context.Context, r *apiv1.DeleteDesktopRequest) (*apiv1.DeleteDesktopResponse, error) {
	f.keep(r)
	return &apiv1.DeleteDesktopResponse{}, nil
}

func (f *fakeNode) RequestMove(_ context.Context, r *apiv1.RequestMoveRequest) (*apiv1.RequestMoveResponse, error) {
	f.keep(r)
	move := &apiv1.Move{Id: r.GetId(), Desktop: r.GetName(), To: r.GetTo(), State: apiv1.MoveState_MOVE_STATE_WAITING}
	return &apiv1.RequestMoveResponse{Move: move}, nil
}

func (f *fakeNode) WatchMove(ctx context.Context, _ *apiv1.WatchMoveRequest, stream *connect.ServerStream[apiv1.WatchMoveResponse]) error {
	for _, move := range f.move {
		if err := stream.Send(&apiv1.WatchMoveResponse{Move: move}); err != nil {
			return err
		}
	}
	if f.watching != nil {
		f.watching()
	}
	<-ctx.Done()
	return nil
}

func (f *fakeNode) CancelMove(_ context.Context, r *apiv1.CancelMoveRequest) (*apiv1.CancelMoveResponse, error) {
	f.keep(r)
	return &apiv1.CancelMoveResponse{Move: f.move[len(f.move)-1]}, nil
}

func (f *fakeNode) DeclareLost(_ context.Context, r *apiv1.DeclareLostRequest) (*apiv1.DeclareLostResponse, error) {
	f.keep(r)
	return &apiv1.DeclareLostResponse{Consequences: []string{"3 desktops are lost"}, UnreachableSites: f.silent}, nil
}

func (f *fakeNode) RecoverSite(_ context.Context, r *apiv1.RecoverSiteRequest) (*apiv1.RecoverSiteResponse, error) {
	f.keep(r)
	return &apiv1.RecoverSiteResponse{Consequences: []string{"n3 is left out"}}, nil
}

func (*fakeNode) GetRevision(context.Context, *apiv1.GetRevisionRequest) (*apiv1.GetRevisionResponse, error) {
	return new(apiv1.GetRevisionResponse), nil
}
