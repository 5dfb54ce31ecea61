//go:build long || external

package e2e

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

func TestANamesakeSeesNoSnapshotOfALeaver(t *testing.T) {
	w := onLoopback(t)
	m := w.idle("bob").open(baseImage(baseKey))
	w.must("desktop", "assign", "bob", "--user", "sam")
	leaver, _ := w.issue("sam", desk)
	m.scribble()
	private := slices.Clone(m.want)
	leaver.must("snapshot", "take", "bob", "private")
	w.must("user", "remove", "sam")
	w.must("snapshot", "take", "bob", "vacant")
	m.scribble()
	w.must("desktop", "stop", "bob")
	w.must("desktop", "assign", "bob", "--user", "sam")
	w.must("desktop", "start", "bob")
	newcomer, _ := w.issue("sam", desk)
	require.Empty(t, decode(newcomer, new(apiv1.ListSnapshotsResponse), "snapshot", "list", "bob").GetSnapshots())
	require.Contains(t, newcomer.fails(refused, "snapshot", "rollback", "bob", "private", "--other-user"), "no node that answers has a snapshot")
	require.Regexp(t, `vacant .* sam +of an earlier user\sprivate .* sam +of an earlier user`, w.must("snapshot", "list", "bob"))

	credential, _, err := w.api.NewCredential(w.soon(), "hana", pki.Helpdesk, time.Hour)
	require.NoError(t, err)
	helpdesk := w.on(desk)
	helpdesk.client.Token = credential.Token
	for _, snapshot := range []string{"private", "vacant"} {
		require.Contains(t, helpdesk.fails(refused, "snapshot", "rollback", "bob", snapshot, "--other-user"), "an earlier user, sam")
		require.Contains(t, w.fails(refused, "snapshot", "rollback", "bob", snapshot), "--other-user")
		require.Contains(t, w.fails(refused, "snapshot", "clone", "bob", snapshot, "copy", "--user", "sam", "--same-user"), "an earlier user named sam")
	}
	m.reopen(m.want)

	newcomer.must("snapshot", "take", "bob", "private")
	both := w.desktop("bob").snapshots(t)
	require.Contains(t, w.must("snapshot", "list", "bob"), "its ID is "+both[2].GetId())
	require.Contains(t, w.fails(refused, "snapshot", "delete", "bob", "private"), "2 snapshots named private")
	helpdesk.must("snapshot", "rollback", "bob", both[0].GetId())
	w.must("snapshot", "rollback", "bob", both[2].GetId(), "--other-user")
	m.reopen(private)
}

func TestACloneGoesToAUserWithNoDesktopOnlyIfTheyAreSaidToBeTheSame(t *testing.T) {
	w := onLoopback(t)
	w.give("pat", "pats", north)
	user, _ := w.issue("pat", desk)
	user.must("snapshot", "take", "pats", "first")
	w.must("desktop", "delete", "pats")
	ada, clone := w.newAdmin("ada"), []string{"snapshot", "clone", "pats", "first", "again", "--user", "pat"}
	require.Contains(t, ada.fails(refused, clone...), "add --same-user")
	ada.must(append(clone, "--same-user")...)
	user.must("desktop", "show", "again")

	ada.must("desktop", "export", "pats@first", w.dir+"/pats.raw")
	w.eventually(func(c *assert.CollectT) {
		events := w.on(desk).run("events", "--subject", "pats", "--by", "ada").stdout
		assert.Contains(c, events, "desktop.copy")
		assert.Contains(c, events, "disk.export")
	})
}
