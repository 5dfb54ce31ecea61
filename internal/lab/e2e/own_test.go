//go:build long || external

package e2e

import (
	"math"
	"net/http"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

func TestARepeatOfACreateSucceedsAtEverySite(t *testing.T) {
	w := onLoopback(t)
	w.must("image", "push", "base")
	for _, name := range []string{"ann", "bob", "cy", "dee"} { // whose registrars differ
		for _, node := range []cluster.Node{"north/1", "south/1", "west/1"} {
			q := &apiv1.CreateDesktopRequest{Name: name, Image: "base", MemoryBytes: 16 * mib, RequestId: "once"}
			made, err := w.Client(node).CreateDesktop(w.soon(), q)
			require.NoError(t, err, node)
			require.EqualValues(t, north, made.GetDesktop().GetSite())
		}
	}
}

func TestAHelpdeskRemovesNoUser(t *testing.T) {
	w := onLoopback(t)
	w.give("ann", "anns", north)
	user, _ := w.issue("ann", desk)
	credential, _, err := w.api.NewCredential(w.soon(), "hana", pki.Helpdesk, time.Hour)
	require.NoError(t, err)
	helpdesk := w.on(desk)
	helpdesk.client.Token = credential.Token
	require.Contains(t, helpdesk.fails(refused, "user", "remove", "ann"), "only an admin")
	api := client.New(helpdesk.client)
	defer api.Close()
	_, err = api.RecordRevocation(w.soon(), &apiv1.RecordRevocationRequest{User: "ann", Before: timestamppb.Now(), Successor: math.MaxUint32})
	require.Equal(t, connect.CodePermissionDenied, connect.CodeOf(err))
	user.must("desktop", "show", "anns")
	w.issue("ann", desk)
}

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

func TestConnectNeedsNoNameAndOutwaitsALostSite(t *testing.T) {
	w := onLoopback(t)
	w.give("ann", "anns", north)
	w.give("bob", "bobs", north)
	w.give("bob", "spare", north)
	ann, _ := w.issue("ann", desk)
	bob, _ := w.issue("bob", desk)
	stranger := ann
	stranger.client.Token, _ = pki.NewUserToken(time.Now().Add(time.Hour))

	c := ann.connect("", "--follow=false", "--service", "")
	c.says("your desktop is anns")
	page, err := http.Get("http://" + c.address)
	require.NoError(t, err)
	page.Body.Close()
	require.Equal(t, http.StatusOK, page.StatusCode)
	require.Contains(t, bob.run("connect", "--listen", "127.0.0.1:0").stderr, "name a desktop: you have bobs, spare")

	wake := w.hit(w.Pause, slices.Concat(w.Nodes(south), w.Nodes(west))...)
	ann.through("north/1").connect("", "--follow=false").dial() // at a site that is cut off
	wake()
	w.whole()

	w.eventually(func(c *assert.CollectT) { // until the sites that keep her tokens have heard of this one
		for _, site := range []cluster.Site{south, west} {
			known, err := w.api.ListDesktops(w.t.Context(), &apiv1.ListDesktopsRequest{Site: string(site), User: "ann", WithTokens: true})
			if err == nil && len(known.GetTokens()) > 0 {
				return
			}
		}
		c.Errorf("no other site has her token")
	})
	w.hit(w.Kill, w.Nodes(north)...)
	w.must("site", "declare-lost", "north", "--switched-off", "--yes", "--any-plan")
	require.Contains(t, ann.through(desk).run("connect", "--listen", "127.0.0.1:0").stderr, "if yours was at north, which has been lost, it is back once")
	require.Regexp(t, "this token opens no desktop\n", stranger.through(desk).run("connect", "--listen", "127.0.0.1:0").stderr)
}
