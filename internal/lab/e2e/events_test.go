//go:build long || external

package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/wire"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// tells waits until the events that the flags choose are these, each as "SITE BY ACTION".
func (w *world) tells(flags string, want ...string) {
	w.t.Helper()
	w.eventually(func(c *assert.CollectT) {
		var got []string
		for _, e := range decode(w.on(desk), new(apiv1.ListEventsResponse), strings.Fields("events "+flags)...).GetEvents() {
			got = append(got, e.GetSite()+" "+e.GetBy()+" "+e.GetAction())
		}
		assert.ElementsMatch(c, want, got)
	})
}

func TestEventsSayWhoMovedWhat(t *testing.T) {
	w := onLoopback(t)
	d := w.give("ann", "alice", north)
	user, _ := w.issue("ann", desk)
	user.must("move", "alice", "south")
	w.tells("--by ann --action move.request", "north ann move.request")
	w.tells("--by ann --action move.arrived", "south ann move.arrived")
	w.tells("--subject alice --action move.left", "north ann move.left")
	w.tells("--by admin --action desktop", "north admin desktop.create", "north admin desktop.assign")
	require.Regexp(t, `south +user ann +move.arrived +alice +from north to south: now on south/\d`, w.must("events", "--since", "1h"))
	require.Contains(t, user.fails(refused, "events"), "for operators")

	host := d.show().GetHost()
	w.must("node", "drain", host)
	w.tells("--site south --by admin --action move.arrived", "south admin move.arrived")
	w.must("node", "undrain", host)
	w.tells("--action drain --limit 1", "south admin drain.end")
	w.tells("--until 1h")
	w.must("invite", "north/9")
	w.tells("--subject north/9", "west admin node.invite")

	nodes := w.Nodes(south)
	first := w.hit(w.KillDaemon, nodes[1:]...)
	w.eventually(func(c *assert.CollectT) {
		o := w.on(desk).run("events", "--by", "ann")
		assert.Contains(c, o.stderr, "no quorum at south")
		assert.Contains(c, o.stdout, "move.arrived")
	})
	last := w.hit(w.KillDaemon, nodes[0])
	o := w.on(desk).run("events", "--by", "ann")
	require.Equal(t, unreachable, o.code)
	require.Contains(t, o.stderr, "no answer from south")
	require.Contains(t, o.stdout, "move.left")
	first()
	last()
	w.whole()
	w.tells("--by ann --action move.arrived", "south ann move.arrived")
}

// Putting the file back stands for a crash before its removal reached the disk.
func TestAStoredEventThatIsOfferedAgainIsRecordedOnce(t *testing.T) {
	w := onLoopback(t)
	const node = "south/1"
	folder := filepath.Join(w.nodes[node].DataDir, "events")
	file := filepath.Join(folder, "1-a.event")
	for range 2 {
		restart := w.hit(w.KillDaemon, node)
		require.NoError(t, os.MkdirAll(folder, 0o700))
		require.NoError(t, os.WriteFile(file, wire.Append(nil, ledger.Event{By: ledger.Actor{Name: "ada"}, Action: "disk.open"}), 0o600))
		restart()
		w.eventually(func(c *assert.CollectT) { assert.NoFileExists(c, file) })
	}
	w.tells("--action disk.open", "south ada disk.open")
}
