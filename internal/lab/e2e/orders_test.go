//go:build long || external

package e2e

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/travel"
	"github.com/driftdesk/driftdesk/internal/base/wire"
)

func (d *desktop) revision() string {
	answer, err := d.api.GetDesktop(d.soon(), &apiv1.GetDesktopRequest{Name: d.name})
	require.NoError(d.t, err)
	return answer.GetRevision()
}

// refusesAll sends every kind of order as if it had been held up since the revision, and sees that the desktop stays as it is.
func (d *desktop) refusesAll(seen string) {
	d.t.Helper()
	ctx, api, name, before := d.soon(), d.api, d.name, d.show()
	hints := d.hints()
	late := func(_ any, err error) {
		d.t.Helper()
		require.Equal(d.t, connect.CodeFailedPrecondition, connect.CodeOf(err), "%v", err)
		require.ErrorContains(d.t, err, "has changed since the order was given")
	}
	late(api.DeleteDesktop(ctx, &apiv1.DeleteDesktopRequest{Name: name, Seen: seen, Keep: durationpb.New(0)}))
	late(api.DeleteDesktop(ctx, &apiv1.DeleteDesktopRequest{Name: name, Seen: seen}))
	late(api.EraseDesktop(ctx, &apiv1.EraseDesktopRequest{Name: name, Seen: seen}))
	late(api.StopDesktop(ctx, &apiv1.StopDesktopRequest{Name: name, Seen: seen}))
	late(api.AssignDesktop(ctx, &apiv1.AssignDesktopRequest{Name: name, Seen: seen, User: "bob"}))
	late(api.PinDesktop(ctx, &apiv1.PinDesktopRequest{Name: name, Seen: seen, Pinned: true}))
	late(api.SetCommute(ctx, &apiv1.SetCommuteRequest{Name: name, Seen: seen, HomeSite: "north", WorkSite: "west"}))
	late(api.PrepareMove(ctx, &apiv1.PrepareMoveRequest{Name: name, Seen: seen, Site: "west"}))
	late(api.RequestMove(ctx, &apiv1.RequestMoveRequest{Name: name, Seen: seen, To: "west"}))
	after := d.show()
	after.OverlayBytes = before.GetOverlayBytes()
	after.LikelySites, after.Outlook = before.GetLikelySites(), before.GetOutlook() // which also follow the clock, and a user who connects
	require.Equal(d.t, before.String(), after.String())
	require.Equal(d.t, hints, d.hints())
}

// hints returns those that the desktop's ledger has.
func (d *desktop) hints() []travel.Hint {
	all, err := d.api.MeasureRush(d.soon(), new(apiv1.MeasureRushRequest))
	require.NoError(d.t, err)
	i := slices.IndexFunc(all.GetDesktops(), func(m *apiv1.DesktopMeasures) bool { return m.GetName() == d.name })
	require.GreaterOrEqual(d.t, i, 0)
	var stored travel.Record
	require.NoError(d.t, wire.Decode(all.GetDesktops()[i].GetRoutine(), &stored))
	return stored.Hints
}

func TestOrders(t *testing.T) {
	w := onLoopback(t)
	w.each("none reaches a desktop that has been deleted and restored since, wherever that has gone", func(w *world) {
		d := w.idle(newName())
		seen := d.revision()
		for _, verb := range []string{"delete", "restore", "start"} {
			w.must("desktop", verb, d.name)
		}
		d.refusesAll(seen)
		move(d, south)
		d.refusesAll(seen)
	})
	w.each("none reaches the next desktop of the name", func(w *world) {
		d := w.idle(newName())
		seen := d.revision()
		w.must("desktop", "delete", d.name, "--keep", "0")
		w.idle(d.name).refusesAll(seen)

		stream, err := w.api.OpenDisk(w.soon())
		require.NoError(w.t, err)
		require.NoError(w.t, stream.Send(&apiv1.OpenDiskRequest{Name: d.name, Seen: seen}))
		_, err = stream.Receive()
		require.ErrorContains(w.t, err, "the name now belongs to another desktop")
	})
	w.each("a repeated creation does not undo an assignment", func(w *world) {
		create := &apiv1.CreateDesktopRequest{RequestId: "once", Name: newName(), Site: "north", Image: "base", MemoryBytes: 1 << 20, User: "ann"}
		_, err := w.api.CreateDesktop(w.soon(), create)
		require.NoError(w.t, err)
		w.must("desktop", "assign", create.GetName(), "--user", "bob", "--keep-memory")
		again, err := w.api.CreateDesktop(w.soon(), create)
		require.NoError(w.t, err)
		require.Equal(w.t, "bob", again.GetDesktop().GetUser())
	})
	w.each("a revision that is none is refused", func(w *world) {
		_, err := w.api.StopDesktop(w.soon(), &apiv1.StopDesktopRequest{Name: w.idle(newName()).name, Seen: "7"})
		require.Equal(w.t, connect.CodeInvalidArgument, connect.CodeOf(err))
	})
	w.each("one with the revision of another subject is refused", func(w *world) {
		d, ctx := w.idle(newName()), w.soon()
		invalid := func(_ any, err error) {
			w.t.Helper()
			require.ErrorContains(w.t, err, "is not a revision for this order")
		}
		settings := new(apiv1.SetSettingRequest)
		require.NoError(w.t, client.Bind(ctx, w.api, settings))
		for _, seen := range []string{d.revision(), d.show().GetRevision(), settings.GetSeen()} {
			invalid(w.api.RevokeTokens(ctx, &apiv1.RevokeTokensRequest{User: "ann", All: true, Seen: seen}))
			invalid(w.api.PauseMoves(ctx, &apiv1.PauseMovesRequest{Paused: true, All: true, Seen: seen}))
			upload, err := w.api.ImportImage(ctx)
			require.NoError(w.t, err)
			require.NoError(w.t, upload.Send(&apiv1.ImportImageRequest{Part: &apiv1.ImportImageRequest_Header_{Header: &apiv1.ImportImageRequest_Header{Name: "other", SizeBytes: 1, Seen: seen}}}))
			invalid(upload.CloseAndReceive())
		}
		stream, err := w.api.OpenDisk(ctx)
		require.NoError(w.t, err)
		require.NoError(w.t, stream.Send(&apiv1.OpenDiskRequest{Name: d.name, Seen: settings.GetSeen()}))
		invalid(stream.Receive())
	})
	w.each("a late deletion spares a later snapshot of its name", func(w *world) {
		name := w.idle(newName()).name
		w.must("snapshot", "take", name, "nightly")
		late := heldUp(w, w.api.DeleteSnapshot, &apiv1.DeleteSnapshotRequest{Name: name, Snapshot: "nightly"})
		w.must("snapshot", "delete", name, "nightly")
		w.must("snapshot", "take", name, "nightly")
		w.refusesAsLate(late)
		require.Contains(w.t, w.must("snapshot", "list", name), "nightly")
	})
	w.each("each of a crowd of requests for one desktop can be followed to its end", func(w *world) {
		d := w.idle(newName())
		ctx, ids := w.soon(), make([]string, 100)
		var crowd sync.WaitGroup
		for i := range ids {
			ids[i] = fmt.Sprint("m", i)
			crowd.Go(func() {
				_, err := w.api.RequestMove(ctx, &apiv1.RequestMoveRequest{Id: ids[i], Name: d.name, To: []string{"south", "west"}[i%2]})
				assert.NoError(w.t, err)
			})
		}
		crowd.Wait()
		_, err := w.api.FollowMove(ctx, d.name, "", nil)
		require.NoError(w.t, err)
		for _, id := range ids {
			require.True(w.t, client.Ended(d.follow(id)))
		}
	})
}
