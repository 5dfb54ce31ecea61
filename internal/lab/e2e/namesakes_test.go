//go:build long || external

package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

func TestARecoveredDesktopIsNotGivenToItsUsersNamesake(t *testing.T) {
	w := onLoopback(t)
	old := w.idle("old").open(baseImage(baseKey))
	w.must("desktop", "assign", "old", "--user", "sam")
	began := time.Now()
	move(old.desktop, south)
	old.checkpointed(north, began)
	w.hit(w.KillDaemon, w.Nodes(south)...)
	w.must("site", "declare-lost", "south", "--yes")
	w.alarm(north, "lost with their site.*old")
	w.give("sam", "next", north)
	require.Contains(t, w.must("desktop", "recover", "old", "--yes"), "belongs to nobody")
	require.Contains(t, w.must("token", "issue", "sam", "--out", w.dir+"/sam.toml"), "opens next until")
}

func TestATokenOpensADesktopWhoseSiteWasSilentAtItsIssue(t *testing.T) {
	w := onLoopback(t)
	w.give("ann", "office", north)
	w.give("ann", "lab", south)
	revive := w.hit(w.KillDaemon, w.Nodes(south)...)
	settings, _, err := w.api.NewUserToken(w.soon(), "ann", time.Hour)
	require.NoError(t, err)
	revive()
	w.whole()
	user := w.on(desk)
	user.client = settings
	user.must("desktop", "show", "office")
	openbug.Shows(t, "token-misses-desktop", func(t openbug.T) {
		require.Zero(t, user.run("desktop", "show", "lab").code)
	})
}
