//go:build long || external

package e2e

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

func TestAUserWhoIsKeptOutIsToldWhy(t *testing.T) {
	const why = "lets no user in until it has heard from the other sites"
	w := newWorld(t, testbed.Options{Sites: threeSites(), Loopback: true, SiteLease: 5 * time.Second})
	w.idle("alice")
	w.idle("kiosk")
	w.must("desktop", "assign", "alice", "--user", "ann")
	user, _ := w.issue("ann", desk)
	session := user.through("north/1").connect("alice", "--follow=false")
	session.dial()

	wake := w.hit(w.Pause, slices.Concat(w.Nodes(south), w.Nodes(west))...)
	session.says(why)
	found, err := w.Client("north/1").SearchDesktops(w.soon(), &apiv1.SearchDesktopsRequest{Site: string(north), Filter: apiv1.DesktopFilter_DESKTOP_FILTER_TROUBLED})
	require.NoError(t, err)
	require.Len(t, found.GetDesktops(), 1)
	require.Contains(t, found.GetDesktops()[0].GetTrouble(), why)
	w.eventually(func(c *assert.CollectT) {
		_, served := w.get("north/1", "/metrics", w.admin.Token)
		assert.Regexp(c, `driftdesk_alarms\{code="users-kept-out".*\} 1\n`, served)
	})
	require.Regexp(t, "ALARM north: users are kept out .*: alice\n +users-kept-out \\(critical\\)", w.on(desk).through("north/1").run("status", "--site", "north").stdout)
	wake()
	session.dial()
	w.measures(north, `alarms\{code="users-kept-out"`, 0)
}

func TestAUserSignsInAtASiteThatTheirFileDoesNotList(t *testing.T) {
	w := onLoopback(t)
	w.idle("alice")
	w.must("desktop", "assign", "alice", "--user", "ann")
	user, _ := w.issue("ann", desk)
	user = user.through("south/1")
	user.connect("alice", "--follow=false").dial()

	defer w.hit(w.Pause, slices.Concat(w.Nodes(south), w.Nodes(west))...)()
	user.connect("alice", "--follow=false").dial()
}
