//go:build long || external

package e2e

import (
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

func TestAClientGoesOnFromANodeWithoutAQuorum(t *testing.T) {
	w := onLoopback(t)
	w.idle("alice")
	w.hit(w.Kill, "south/2", "south/3")
	settings := w.admin
	settings.API = []string{w.nodes["south/1"].APIListen}
	alone := client.New(settings, client.WithPatience(0))
	defer alone.Close()
	show := &apiv1.GetDesktopRequest{Name: "alice"}
	w.eventually(func(c *assert.CollectT) {
		_, err := alone.GetDesktop(w.soon(), show)
		assert.ErrorContains(c, err, "not in touch with a majority")
	})

	settings.API = append(settings.API, w.nodes["north/1"].APIListen)
	api := client.New(settings)
	defer api.Close()
	w.eventually(func(c *assert.CollectT) { // a busy machine may keep north/1 from being ready for a moment
		fresh := client.New(settings)
		defer fresh.Close()
		status, err := fresh.Status(w.soon(), &apiv1.StatusRequest{Site: string(south)})
		require.NoError(c, err)
		assert.Equal(c, "north/1", status.GetNode())
		assert.Contains(c, strings.Join(status.GetSites()[0].GetAlarms(), "\n"), "south/1 is not in touch with a majority")
	})
	_, err := api.GetDesktop(w.soon(), show)
	require.NoError(t, err)
}

func TestANodeThatCannotReachASiteSendsItsCallersOn(t *testing.T) {
	w := onLoopback(t)
	w.give("ann", "anns", north)
	user, _ := w.issue("ann", desk)
	w.hit(w.KillDaemon, w.Nodes(north)...)
	anns, admins := client.New(user.through(desk).client, client.WithPatience(0)), client.New(w.on(desk).through(desk).client, client.WithPatience(0))
	defer anns.Close()
	defer admins.Close()
	_, forSite := admins.GetRevision(w.soon(), client.Subject(&apiv1.SetUplinkRequest{Site: string(north)}))
	_, forDesktop := anns.GetDesktop(w.soon(), &apiv1.GetDesktopRequest{Name: "anns"})
	for _, err := range []error{forSite, forDesktop} {
		var answer *connect.Error
		require.ErrorAs(t, err, &answer)
		assert.NotEmpty(t, answer.Meta().Get(client.TryAnotherHeader), err)
	}
}

func TestAnEventThatNeedsNoQuorumOutlivesItsDaemon(t *testing.T) {
	w := onLoopback(t)
	listed, err := w.api.ListMembers(w.soon(), &apiv1.ListMembersRequest{})
	require.NoError(t, err)
	members := listed.GetMembers()
	signer := cluster.Node(members[slices.IndexFunc(members, (*apiv1.Member).GetSigner)].GetName()) // which records the event
	others := w.hit(w.KillDaemon, w.others(signer)...)
	w.eventually(func(c *assert.CollectT) { // or it might still lead, and keep the event in its log
		status, err := w.at(signer).Status(w.soon(), &apiv1.StatusRequest{Site: string(signer.Site())})
		require.NoError(c, err)
		assert.Empty(c, status.GetSites()[0].GetLeader())
	})
	_, _, err = w.at(signer).NewCredential(w.soon(), "ana", pki.Viewer, time.Hour)
	require.NoError(t, err)
	w.hit(w.KillDaemon, signer)()
	others()
	w.whole()
	w.eventually(func(c *assert.CollectT) { assert.Contains(c, w.must("events", "--action", "operator.issue"), "ana") })
}
