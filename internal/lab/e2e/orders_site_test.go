//go:build long || external

package e2e

import (
	"context"
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
)

// heldUp gives an order as far as its sender's look. The function that it returns lets it arrive.
func heldUp[Order client.Order, Answer any](w *world, call func(context.Context, Order) (Answer, error), order Order) (arrive func() error) {
	require.NoError(w.t, client.Bind(w.soon(), w.api, order))
	return func() error {
		_, err := call(w.soon(), order)
		return err
	}
}

func (w *world) refusesAsLate(arrive func() error) {
	w.t.Helper()
	err := arrive()
	require.True(w.t, client.Overtaken(err), "%v", err)
	require.ErrorContains(w.t, err, "has changed since the order was given")
}

func TestLateOrders(t *testing.T) {
	w := onLoopback(t)
	w.each("a pause does not undo the resume, at the site that had one", func(w *world) {
		late := heldUp(w, w.api.PauseMoves, &apiv1.PauseMovesRequest{Paused: true, All: true})
		w.must("moves", "resume", "--site", "south")
		w.refusesAsLate(late)
		require.NotContains(w.t, w.must("status", "--site", "south"), "paused")
		w.must("moves", "resume")
		w.refusesAsLate(late)
		require.NotContains(w.t, w.must("status"), "paused")
	})
	w.each("no drain, removal or setting of the uplink undoes a later order", func(w *world) {
		node := string(w.Nodes(south)[1])
		drain := heldUp(w, w.api.StartDrain, &apiv1.StartDrainRequest{Target: node})
		site := heldUp(w, w.api.StartDrain, &apiv1.StartDrainRequest{Target: "west"})
		uplink := heldUp(w, w.api.SetUplink, &apiv1.SetUplinkRequest{Site: "west", Mbit: new(10.0)})
		w.must("node", "undrain", node)
		w.must("site", "undrain", "west")
		w.must("site", "uplink", "west", "--mbit", "0")
		for _, late := range []func() error{drain, site, uplink} {
			w.refusesAsLate(late)
		}
		_, err := w.api.ExpelNode(w.soon(), &apiv1.ExpelNodeRequest{Node: node, OnlyIfEmptied: true})
		require.ErrorContains(w.t, err, "its removal has been taken back")
		drains, err := w.api.ListDrains(w.soon(), new(apiv1.ListDrainsRequest))
		require.NoError(w.t, err)
		require.Empty(w.t, drains.GetDrains())
	})
	w.each("each direction of an uplink has its own rate", func(w *world) {
		require.Regexp(w.t, `Mbit/s +300 in, 30 out`, w.must("site", "uplink", "west", "--mbit", "30", "--downlink-mbit", "300"))
		require.Regexp(w.t, `Mbit/s +20 in, 30 out`, w.must("site", "uplink", "west", "--downlink-mbit", "20"))
		require.Regexp(w.t, `Mbit/s +40\n`, w.must("site", "uplink", "west", "--mbit", "40"))
		w.must("site", "uplink", "west", "--mbit", "0")
	})
	w.each("no order for an image undoes a later import, and a repeat succeeds", func(w *world) {
		importAs := func(content string) []string {
			w.must("image", "import", w.write("disk.raw", baseImage(workload.NewKey(content))), "--name", "late", "--site", "north")
			answer, err := w.api.FindImage(w.soon(), &apiv1.FindImageRequest{Name: "late", Site: "north"})
			require.NoError(w.t, err)
			return answer.GetImage().GetLayers()
		}
		first := importAs("first")
		orders := []func() error{
			heldUp(w, w.api.RemoveImage, &apiv1.RemoveImageRequest{Name: "late", All: true}),
			heldUp(w, w.api.StackImage, &apiv1.StackImageRequest{Name: "late", Site: "north", Layers: first}),
			heldUp(w, w.api.PushImage, &apiv1.PushImageRequest{Name: "late", Sites: []string{"west"}}),
		}
		second := importAs("second")
		for _, late := range orders {
			w.refusesAsLate(late)
		}
		push := heldUp(w, w.api.PushImage, &apiv1.PushImageRequest{Name: "late", All: true})
		require.NoError(w.t, push())
		require.NoError(w.t, push())
		answer, err := w.api.FindImage(w.soon(), &apiv1.FindImageRequest{Name: "late", Site: "west"})
		require.NoError(w.t, err)
		require.Equal(w.t, second, answer.GetImage().GetLayers())
	})
	w.each("a creation does not bring back a name that was used and erased, at any site", func(w *world) {
		w.must("image", "push", "base")
		for _, site := range []string{"north", "south", "west"} {
			q := &apiv1.CreateDesktopRequest{RequestId: "late", Name: newName(), Site: site, Image: "base", MemoryBytes: 1 << 20}
			late := heldUp(w, w.api.CreateDesktop, q)
			w.must("desktop", "delete", w.idle(q.GetName()).name, "--keep", "0")
			w.refusesAsLate(late)
			require.NotContains(w.t, w.must("desktop", "list"), q.GetName())
			w.idle(q.GetName())
		}
	})
	w.each("a node's older address does not come back", func(w *world) {
		members, err := w.api.ListMembers(w.soon(), new(apiv1.ListMembersRequest))
		require.NoError(w.t, err)
		m := members.GetMembers()[4]
		late := heldUp(w, w.api.ReaddressNode, &apiv1.ReaddressNodeRequest{Node: m.GetName(), Address: "127.0.0.1:1", Api: "127.0.0.1:2"})
		same := heldUp(w, w.api.ReaddressNode, &apiv1.ReaddressNodeRequest{Node: m.GetName(), Address: m.GetAddress(), Api: m.GetApi()})
		require.NoError(w.t, same())
		require.NoError(w.t, same())
		w.refusesAsLate(late)
	})
	w.each("a revocation of all tokens ends those that its sender saw, and no later one", func(w *world) {
		name := w.idle(newName()).name
		w.must("desktop", "assign", name, "--user", "late")
		issue := func() {
			_, _, err := w.api.NewUserToken(w.soon(), "late", time.Hour)
			require.NoError(w.t, err)
			_, err = w.api.IssueCredential(w.soon(), &apiv1.IssueCredentialRequest{
				Operator: "late", Role: "viewer", Expires: timestamppb.New(time.Now().Add(time.Hour)), Secret: rand.Text(),
			})
			require.NoError(w.t, err)
		}
		issue()
		users := heldUp(w, w.api.RevokeTokens, &apiv1.RevokeTokensRequest{User: "late", All: true})
		operators := heldUp(w, w.api.RevokeCredentials, &apiv1.RevokeCredentialsRequest{Operator: "late", All: true})
		issue()
		time.Sleep(3 * time.Second) // a prompt order spares no token
		require.NoError(w.t, users())
		require.NoError(w.t, operators())

		var states []apiv1.TokenState
		tokens, err := w.api.ListTokens(w.soon(), &apiv1.ListTokensRequest{User: "late"})
		require.NoError(w.t, err)
		for _, token := range tokens.GetTokens() {
			states = append(states, token.GetState())
		}
		credentials, err := w.api.ListCredentials(w.soon(), new(apiv1.ListCredentialsRequest))
		require.NoError(w.t, err)
		for _, c := range credentials.GetCredentials() {
			if c.GetOperator() == "late" {
				states = append(states, c.GetState())
			}
		}
		revoked, live := apiv1.TokenState_TOKEN_STATE_REVOKED, apiv1.TokenState_TOKEN_STATE_LIVE
		require.Equal(w.t, []apiv1.TokenState{revoked, live, revoked, live}, states)
	})
}
