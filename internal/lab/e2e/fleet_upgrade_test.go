//go:build external

package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

// With over eight sites nodes poll each other.
func TestTenSitesAreUpgradedWhileUsersComeAndGo(t *testing.T) {
	var more []testbed.Site
	for i := range 7 {
		more = append(more, testbed.Site{Name: cluster.Site(fmt.Sprint("site", i)), Nodes: 3})
	}
	built := buildDriftdesk(t, repository)
	w, install := onBinary(t, lastReleaseBinary(t), more...)
	w.must("image", "push", "base")
	install(built)
	made := 0
	work := func(through cluster.Node) {
		must := func(args ...string) string {
			began := time.Now()
			defer func() { t.Log(through, args[:2], time.Since(began).Round(10*time.Millisecond)) }()
			return w.on(desk).through(through).must(args...)
		}
		user, first, second := fmt.Sprint("user", made), fmt.Sprint("first", made), fmt.Sprint("second", made)
		create := func(name string, site cluster.Site) {
			must("desktop", "create", name, "--site", string(site), "--user", user, "--image", "base", "--memory", "16MiB", "--workload", "off")
			made++
		}
		create(first, north)
		holder, _ := w.issue(user, desk)
		create(second, south)
		must("move", first, string(south))
		must("move", second, string(west))
		connected := holder.connect(second, "--follow=false")
		w.works(connected.dial())
		require.Contains(t, must("token", "list", "--user", user), first+" "+second)
		require.Equal(t, made+1, strings.Count(must("desktop", "list"), "\n"))
		found, err := w.Client(through).SearchDesktops(t.Context(), new(apiv1.SearchDesktopsRequest))
		require.NoError(t, err)
		require.EqualValues(t, made, found.GetMatches())
		must("token", "revoke", user)
		connected.quits("revoked")
		must("desktop", "delete", first, "--keep", "0")
		made--
		create(first, north)
	}
	var rest []cluster.Node
	for _, site := range more {
		rest = append(rest, w.Nodes(site.Name)...)
	}
	for _, nodes := range [][]cluster.Node{{"north/1"}, {"north/2", "north/3", "west/1"}, rest, append(w.Nodes(south), "west/2", "west/3")} {
		for _, node := range nodes {
			w.restart(node)
		}
		t.Log("upgraded", nodes)
		work("north/1")
		work("south/1")
	}
	w.whole()
}
