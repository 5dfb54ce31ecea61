//go:build long || external

package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

func TestANamesakeSeesNoSnapshotOfALeaver(t *testing.T) {
	w := onLoopback(t)
	w.idle("bob")
	w.must("desktop", "assign", "bob", "--user", "sam")
	leaver, _ := w.issue("sam", desk)
	leaver.must("snapshot", "take", "bob", "private")
	w.must("user", "remove", "sam")
	w.must("desktop", "stop", "bob")
	w.must("desktop", "assign", "bob", "--user", "sam")
	w.must("desktop", "start", "bob")
	newcomer, _ := w.issue("sam", desk)
	require.Empty(t, decode(newcomer, new(apiv1.ListSnapshotsResponse), "snapshot", "list", "bob").GetSnapshots())
	require.Contains(t, newcomer.fails(refused, "snapshot", "rollback", "bob", "private"), "no node that answers has a snapshot")
	require.Contains(t, w.must("snapshot", "list", "bob"), "private")
}
