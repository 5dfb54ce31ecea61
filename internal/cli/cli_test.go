package cli

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/guest/nbd/nbdtest"
	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
)

func alice() *apiv1.Desktop {
	return &apiv1.Desktop{
		Name: "alice", State: apiv1.DesktopState_DESKTOP_STATE_RUNNING, Site: "harbor", Host: "harbor/n2", Epoch: 4,
		MemoryBytes: 256 << 20, Image: "debian", Guest: "standin",
		Moves:  []*apiv1.Move{{Id: "m1", To: "downtown", State: apiv1.MoveState_MOVE_STATE_COPYING, Reason: "\u009b2J\u202e"}},
		Stalls: []*apiv1.Stall{{Cause: "no quorum"}},
	}
}

func TestUsageErrors(t *testing.T) {
	node := &fakeNode{}
	fakeCluster(t, node, &fakeNode{})
	for line, want := range map[string]string{
		"frobnicate":       `unknown command "frobnicate"`,
		"desktop lsit":     `unknown command "lsit"`,
		"status --sight x": "unknown flag: --sight",
		"move alice":       "SITE or NODE is missing (see 'driftdesk move --help')",
		"desktop show a b": `unexpected argument "b"`,
		"desktop create a": `"image" not set`,
		"desktop create a --image i --memory big": "--memory",
		"desktop create a --image i --memory 0":   "at least 64KiB",
		"image stack --name x":                    "LAYER is missing",
		"image stack abc --name x":                "not a SHA-256",
		"disk serve a --listen :10809":            "not a loopback address",
		"moves pause --site=":                     "--site is empty",
		"image push x --site=":                    "--site is empty",
		"desktop create a --image i --workload " + writeFile(t, []byte("\ndirty = 3")): "line 2",
	} {
		o := invoke(t.Context(), line)
		require.Equal(t, exitUsage, o.code, line)
		require.Contains(t, o.stderr, want)
		require.Equal(t, 1, strings.Count(o.stderr, "\n"), o.stderr)
		require.Empty(t, o.stdout)
	}
	require.Nil(t, node.request())
}

func TestRefusalsAndOutagesHaveTheirOwnCodes(t *testing.T) {
	stopHarbor := fakeCluster(t, &fakeNode{}, &fakeNode{})
	require.Equal(t, outcome{exitRefused, "", `driftdesk: no such; desktop\x1b[2J` + "\n"}, invoke(t.Context(), "desktop show bob"))
	stopHarbor()
	succeed(t, "status --retry-for 0")
	o := invoke(t.Context(), "site recover harbor --retry-for 20ms")
	require.Equal(t, exitUnreachable, o.code)
	require.Contains(t, o.stderr, "driftdesk: no node of \"harbor\" can be reached")
}

func TestWhereTheClientFileComesFrom(t *testing.T) {
	fakeCluster(t, &fakeNode{}, &fakeNode{})
	good, home := os.Getenv(clientVariable), t.TempDir()
	t.Setenv("XDG_CONFIG_HOME", home)
	t.Setenv(clientVariable, "")
	require.Contains(t, invoke(t.Context(), "status").stderr, "--client or $DRIFTDESK_CLIENT")

	require.NoError(t, os.Mkdir(filepath.Join(home, "driftdesk"), 0o700))
	require.NoError(t, os.Link(good, filepath.Join(home, "driftdesk", "client.toml")))
	succeed(t, "status")

	t.Setenv(clientVariable, "missing.toml")
	require.Contains(t, invoke(t.Context(), "status").stderr, "missing.toml")
	succeed(t, "status --client "+good)
}

func TestStatusShowsWhatItCanOfAPartlyReachableCluster(t *testing.T) {
	fakeCluster(t, &fakeNode{sites: []*apiv1.Site{
		{Name: "harbor", Desktops: 2, Alarms: []string{"n2 is down"}, Nodes: []*apiv1.Node{{Name: "harbor/n1", Up: true, MemoryBytes: 1 << 30, Release: "v1.2.0"}}},
		{Name: "airport", Error: "timed out"},
	}}, &fakeNode{})
	require.Equal(t, outcome{exitUnreachable, `SITE     LEADER       DESKTOPS  DEGRADED  MOVES  LINK IN  LINK OUT  COPY AHEAD
harbor   (no quorum)  2         0         0      -        -         on
airport  (no answer)  -         -         -      -        -         -

NODE       STATE  VOTER  DESKTOPS  MEMORY          RELEASE
harbor/n1  up     no     0         0 B of 1.0 GiB  v1.2.0

ALARM airport: timed out
      site-silent (critical): Its desktops may still run, so check its link and power first. 'driftdesk offsite list' shows their copies elsewhere. See docs/lost-site.md#a-site-that-is-silent

ALARM harbor: n2 is down
      uncoded (warning): Look its subject up in the index. See docs/alarms.md
`, "driftdesk: no answer from airport\n"}, invoke(t.Context(), "status"))
}

func TestDesktopCreate(t *testing.T) {
	node := &fakeNode{desktop: alice()}
	fakeCluster(t, node, &fakeNode{})
	require.Equal(t, "alice is running at harbor/n2\n", succeed(t, "desktop create alice --image debian --workload off"))
	first := node.request().(*apiv1.CreateDesktopRequest)
	require.Equal(t, []any{"harbor", "debian", uint64(0)}, []any{first.GetSite(), first.GetImage(), first.GetMemoryBytes()}) // the site chooses the memory
	profile, err := workload.Parse(first.GetGuestArgs(), 256<<20, 1<<30)
	require.NoError(t, err)
	require.True(t, profile.DiskOff)
	require.Zero(t, profile.DirtyMiBS)

	succeed(t, "desktop create alice --image debian --site airport --memory 1GiB --workload "+writeFile(t, []byte("hot_mib = 3")))
	second := node.request().(*apiv1.CreateDesktopRequest)
	require.Equal(t, []any{"airport", "hot_mib = 3", uint64(1 << 30)}, []any{second.GetSite(), second.GetGuestArgs(), second.GetMemoryBytes()})
	require.NotEqual(t, first.GetRequestId(), second.GetRequestId())
}

func TestDesktopVerbsMakeTheirOwnCalls(t *testing.T) {
	node := &fakeNode{desktop: alice()}
	fakeCluster(t, node, &fakeNode{})
	for verb, want := range map[string]any{
		"start": &apiv1.StartDesktopRequest{}, "stop": &apiv1.StopDesktopRequest{}, "delete": &apiv1.DeleteDesktopRequest{},
	} {
		require.Contains(t, succeed(t, "desktop "+verb+" alice"), "alice is ")
		require.IsType(t, want, node.request())
	}
}

func TestDesktopListAndShow(t *testing.T) {
	fakeCluster(t, &fakeNode{desktop: alice(), silent: []string{"airport"}}, &fakeNode{})
	require.Equal(t, outcome{exitUnreachable, `NAME   STATE    SITE    HOST       EPOCH  MEMORY   IMAGE   USER  GUEST    PINNED  MOVING TO
alice  running  harbor  harbor/n2  4      256 MiB  debian  -     standin  -       downtown
`, "driftdesk: no answer from airport\n"}, invoke(t.Context(), "desktop list"))

	plain, asJSON := succeed(t, "desktop show alice"), succeed(t, "desktop show alice --json")
	require.Contains(t, plain, "no quorum")
	require.Contains(t, plain, `\u009b2J\u202e`)
	require.Contains(t, asJSON, `\u009b2J\u202e`)
	var shown struct {
		MemoryBytes int `json:"memory_bytes,string"`
		Moves       []struct{ Reason string }
	}
	require.NoError(t, json.Unmarshal([]byte(asJSON), &shown))
	require.Equal(t, 256<<20, shown.MemoryBytes)
	require.Equal(t, alice().GetMoves()[0].GetReason(), shown.Moves[0].Reason)
}

func TestImages(t *testing.T) {
	content := append(make([]byte, 1<<20), bytes.Repeat([]byte("data"), 1<<19)...)
	downtown := &fakeNode{disk: nbdtest.NewDisk(len(content))}
	fakeCluster(t, &fakeNode{}, downtown)
	require.Contains(t, succeed(t, "image import --name office --on debian --site downtown "+writeFile(t, content)), "3.0 MiB")
	require.True(t, bytes.Equal(content, downtown.disk.Bytes()))
	require.Equal(t, "debian", downtown.request().(*apiv1.ImportImageRequest_Header).GetParent())

	layer := strings.Repeat("0f", 32)
	require.Equal(t, "name     x\nsite     harbor\nsize     0 B\nlayer 1  "+layer+"\n", succeed(t, "image stack --name x "+layer))
	require.Contains(t, succeed(t, "image list --site airport"), "debian  airport  0 B   abababababab\n")
}

func TestSiteCommandsActOnlyWithYes(t *testing.T) {
	harbor, downtown := &fakeNode{}, &fakeNode{}
	fakeCluster(t, harbor, downtown)
	for line, node := range map[string]*fakeNode{"site recover downtown": downtown, "site declare-lost airport": harbor} {
		confirmed := func() bool { return node.request().(interface{ GetConfirm() bool }).GetConfirm() }
		require.Regexp(t, `:\n  - .+\nNothing has changed`, succeed(t, line))
		require.False(t, confirmed())
		require.Regexp(t, `:\n  - .+\nDone`, succeed(t, line+" --yes"))
		require.True(t, confirmed())
	}
	require.Equal(t, exitRefused, invoke(t.Context(), "site recover airport --yes").code)
}
