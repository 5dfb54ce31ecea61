//go:build long || external

package e2e

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

func TestAUserListsAndRestartsOnlyTheirOwnDesktops(t *testing.T) {
	w := onLoopback(t)
	anns := w.give("ann", "anns", north)
	w.give("ann", "spare", north)
	w.give("ann", "deleted", north)
	w.give("bob", "bobs", north)
	w.must("move", "spare", "south")
	user, _ := w.issue("ann", desk)
	w.must("desktop", "delete", "deleted")
	ann := client.New(user.client)
	defer ann.Close()
	user.client.Token, _ = pki.NewUserToken(time.Now().Add(time.Hour))
	stranger := client.New(user.client)
	defer stranger.Close()

	own, err := ann.ListOwnDesktops(w.soon(), new(apiv1.ListOwnDesktopsRequest))
	require.NoError(t, err)
	require.Len(t, own.GetDesktops(), 2)
	require.Equal(t, "anns spare", own.GetDesktops()[0].GetName()+" "+own.GetDesktops()[1].GetName())
	_, err = stranger.ListOwnDesktops(w.soon(), new(apiv1.ListOwnDesktopsRequest))
	require.Equal(t, connect.CodePermissionDenied, connect.CodeOf(err))

	_, err = ann.RestartDesktop(w.soon(), &apiv1.RestartDesktopRequest{Name: "bobs", Seen: "0"})
	require.Equal(t, connect.CodePermissionDenied, connect.CodeOf(err))
	before := anns.show().GetEpoch()
	after, err := ann.RestartDesktop(w.soon(), &apiv1.RestartDesktopRequest{Name: "anns"})
	require.NoError(t, err)
	require.Equal(t, before+1, after.GetDesktop().GetEpoch())

	w.must("token", "revoke", "ann")
	_, err = ann.ListOwnDesktops(w.soon(), new(apiv1.ListOwnDesktopsRequest))
	require.ErrorContains(t, err, "revoked")
}
