package config

import (
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/roster"
)

func localNodes() []LocalNode {
	nodes := make([]LocalNode, cluster.MinNodes)
	for i := range nodes {
		nodes[i].Name = cluster.Node(fmt.Sprint("a/", i))
		nodes[i].Address, nodes[i].API = fmt.Sprint("127.0.0.1:700", i), fmt.Sprint("127.0.0.1:800", i)
	}
	return nodes
}

func written(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "test.toml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestLocalClusterLoads(t *testing.T) {
	dir, nodes := filepath.Join(t.TempDir(), "cluster"), localNodes()
	nodes[1].Memory, nodes[1].FailoverAfter, nodes[1].LogLevel = 3<<30, Duration(time.Second), slog.LevelDebug
	nodes[1].SharedLayers = []string{"../layers", "/srv/layers"}
	require.NoError(t, WriteLocalCluster(dir, nodes))

	n, err := Load(LocalNodePath(dir, "a/1"))
	require.NoError(t, err)
	require.Equal(t, Node{
		Name: "a/1", DataDir: dir + "/a-1/data", RunDir: dir + "/a-1/run", Authority: dir + "/a-1/authority", Identity: dir + "/a-1/identity",
		Listen: "127.0.0.1:7001", APIListen: "127.0.0.1:8001", Memory: 3 << 30, UplinkMbit: 100,
		SharedLayers: []string{dir + "/layers", "/srv/layers"}, Tracker: "auto", QEMU: "qemu-system-x86_64", QEMUAccel: "tcg", TimeScale: 1, LogLevel: slog.LevelDebug,
		ScrubEvery: Duration(7 * 24 * time.Hour), CollectAfter: Duration(24 * time.Hour),
		Agreed: Agreed{
			FailoverAfter: Duration(time.Second), SiteLease: Duration(7 * 24 * time.Hour), OnTime: Duration(15 * time.Minute), OffsiteGoal: Duration(4 * time.Hour),
			KeepDeleted: Retention(7 * 24 * time.Hour), Snapshots: Snapshots{Every: Duration(time.Hour), Hourly: 24, Daily: 7, Weekly: 4},
		},
		Keys: []string{"api_listen", "data_dir", "failover_after", "listen", "log_level", "memory", "name", "qemu_accel", "run_dir", "shared_layers"},
	}, n)
	_, err = Load(LocalNodePath(dir, "a/0"))
	require.NoError(t, err)

	identity, err := pki.LoadIdentity(n.Identity)
	require.NoError(t, err)
	book, err := roster.Open(n.Identity, identity.Trust())
	require.NoError(t, err)
	contact, _ := book.Roster().Contact("a/1")
	require.Equal(t, cluster.Contact{Node: "a/1", Address: n.Listen, API: n.APIListen, DatagramKey: identity.DatagramKey()}, contact)

	client, err := LoadClient(LocalClientPath(dir))
	require.NoError(t, err)
	require.Len(t, client.API, len(nodes))
	require.Equal(t, identity.Trust(), client.Authority)
	operator, err := identity.Trust().VerifyToken(client.Token)
	require.NoError(t, err)
	require.NoError(t, book.View().CheckAdmin(operator.TokenID()))

	require.NoError(t, filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		require.Zero(t, info.Mode().Perm()&0o077, path)
		return err
	}))
	require.ErrorIs(t, WriteLocalCluster(dir, nodes), fs.ErrExist)
}

func TestBadLocalClusterWritesNothing(t *testing.T) {
	dir, nodes := filepath.Join(t.TempDir(), "cluster"), localNodes()
	require.ErrorContains(t, WriteLocalCluster(dir, nodes[:2]), "2 of the 3 nodes")
	nodes[0].Name = "a/../b"
	require.ErrorContains(t, WriteLocalCluster(dir, nodes), "SITE/NAME")
	require.NoDirExists(t, dir)
}

func TestNodeDefaults(t *testing.T) {
	n, err := Load(written(t, "\uFEFF# saved by Notepad\r\nname = \"a/2\"\r\n"))
	require.NoError(t, err)
	require.Equal(t, []string{":7400", ":7401", "/var/lib/driftdesk", "/run/driftdesk"}, []string{n.Listen, n.APIListen, n.DataDir, n.RunDir})
	require.Equal(t, Duration(30*time.Second), n.FailoverAfter)
	require.Greater(t, n.Memory, Size(64<<20))
	var machine unix.Sysinfo_t
	require.NoError(t, unix.Sysinfo(&machine))
	require.Less(t, n.Memory/100*122, Size(machine.Totalram)*Size(machine.Unit), "a full node's daemon takes up to 22% more")
}

func TestBadNode(t *testing.T) {
	path := written(t, "")
	for line, want := range map[string]string{
		`memroy = "1GiB"`:        `line 2: unknown key "memroy"`,
		`memory = "lots"`:        `line 2: "lots" is not a size`,
		`memory = -1`:            `line 2: "-1" is not a size`,
		`memory = 0`:             "memory must be above zero",
		`failover_after = 30`:    `line 2: "30" is not a duration`,
		`on_time = "0s"`:         `on_time must be above zero`,
		`time_scale = 0`:         `time_scale is 0, and must be from`,
		`time_scale = nan`:       `time_scale is NaN`,
		`failover_after = "-1s"`: `line 2: "-1s" is not a duration`,
		`memory = "1,5GiB"`:      `line 2: "1,5GiB" is not a size`,
		`uplink_mbit = "fast"`:   `line 2: "fast" is not a rate`,
		`uplink_mbit = nan`:      `line 2: "nan" is not a rate`,
		`uplink_mbit = "9kbit"`:  "must be from 1 to",
		`log_level = "loud"`:     "line 2: ",
		`tracker = "magic"`:      `tracker "magic" is not one of`,
		`listen = "7000"`:        `listen "7000" is not of the form HOST:PORT`,
		`data_dir = ""`:          "cannot be empty",
		`= 1`:                    "line 2: ",
	} {
		require.NoError(t, os.WriteFile(path, []byte("name = 'a/1'\n"+line), 0o600))
		_, err := Load(path)
		require.ErrorContains(t, err, path)
		require.ErrorContains(t, err, want)
	}
	_, err := Load(written(t, ""))
	require.ErrorContains(t, err, "name is missing")
}

func TestBadClient(t *testing.T) {
	for text, want := range map[string]string{
		"":                                 "api is missing",
		"api = ['x:1']":                    "authority is missing",
		"api = ['x:1']\n[authority]":       "authority",
		"api = ['x:1']\nauthority = 'a.b'": "line 2: expected a PEM block",
	} {
		_, err := LoadClient(written(t, text))
		require.ErrorContains(t, err, want)
	}
}

func TestClientSurvivesCRLF(t *testing.T) {
	path := LocalClientPath(t.TempDir())
	require.NoError(t, WriteLocalCluster(filepath.Dir(path), localNodes()))
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(string(text), "\n", "\r\n")), 0o600))
	_, err = LoadClient(path)
	require.NoError(t, err)
}

func TestSizes(t *testing.T) {
	for text, want := range map[string]Size{`4096`: 4096, `"256MiB"`: 256 << 20, `"1.5 GiB"`: 3 << 29, `"8GB"`: 8e9, `"2G"`: 2 << 30, `"512 m"`: 512 << 20} {
		var n Node
		require.NoError(t, Decode([]byte("memory = "+text), &n))
		require.Equal(t, want, n.Memory)
	}
	rapid.Check(t, func(t *rapid.T) {
		size := Size(rapid.Int64Range(0, 1<<20).Draw(t, "count") << rapid.IntRange(0, 32).Draw(t, "shift"))
		var parsed Size
		require.NoError(t, parsed.UnmarshalText([]byte(size.String())))
		require.Equal(t, size, parsed)
	})
}

func TestADesktopsMemory(t *testing.T) {
	for text, want := range map[string]Size{"1028KiB": 1028 << 10, "2G": 2 << 30, "2GB": 1908 << 20, "4096": 0, "1,5G": 0, "16TiB": 0} {
		size, err := ParseMemory(text)
		require.Equal(t, want, size, text)
		require.Equal(t, want == 0, err != nil, text)
	}
}

func TestRatesAndDays(t *testing.T) {
	for text, want := range map[string]Mbit{
		`60`: 60, `2.5`: 2.5, `1_000`: 1000, `"100Mbit/s"`: 100, `"50 Mbps"`: 50, `"100mbit"`: 100, `"1G"`: 1000, `"8 Mb/s"`: 8, `"12.5MB/s"`: 100, `"2000kbit"`: 2,
	} {
		var n Node
		require.NoError(t, Decode([]byte("scrub_every = '7d12h'\nuplink_mbit = "+text), &n))
		require.Equal(t, Node{UplinkMbit: want, ScrubEvery: Duration(180 * time.Hour)}, n, text)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte("\uFEFFname = 'a/1'\r\nmemory = '1GiB'\nfailover_after = '3s'\nuplink_mbit = '1Gbit/s'"))
	f.Add([]byte("api = ['x:1']\nauthority = '-----BEGIN CERTIFICATE-----'"))
	f.Fuzz(func(t *testing.T, data []byte) {
		var n Node
		if Decode(data, &n) == nil {
			require.GreaterOrEqual(t, n.Memory, Size(0))
			require.GreaterOrEqual(t, n.FailoverAfter, Duration(0))
			require.GreaterOrEqual(t, n.UplinkMbit, Mbit(0))
		}
		if c := new(Client); Decode(data, c) == nil && c.check() == nil {
			require.NotNil(t, c.Authority.APIClientTLS().RootCAs)
		}
	})
}
