package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

func TestDeclareLostListsEveryDesktopOfTheSite(t *testing.T) {
	w := onLoopback(t)
	want := map[string][]string{"visitor": {"north"}}
	for i := range 9 {
		name := fmt.Sprint("d", i)
		w.must("desktop", "create", name, "--image", "base", "--site", "north", "--memory", "1MiB", "--workload", "off")
		w.must("move", name, "south")
		want[name] = []string{"north"}
	}
	move(w.idle("visitor"), south)
	left := w.idle("left")
	move(left, south)
	move(left, west)
	move(w.idle("erased"), south)
	w.must("desktop", "delete", "erased", "--keep", "0")
	w.must("image", "push", "base", "--site", "south")
	w.must("desktop", "create", "native", "--image", "base", "--site", "south", "--memory", "1MiB", "--workload", "off")
	want["native"] = nil
	w.whole()

	w.hit(w.Kill, w.Nodes(south)...)
	got := map[string][]string{}
	for _, d := range decode(w.on(desk), new(apiv1.DeclareLostResponse), "site", "declare-lost", "south").GetDesktops() {
		got[d.GetName()] = d.GetStandbySites()
	}
	require.Equal(t, want, got)
	require.Regexp(t, `(?s)d0 +south .*d8 +south +\d+ +north.*visitor`, w.must("site", "declare-lost", "south", "--yes"))
}
