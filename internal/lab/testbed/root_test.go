//go:build external

package testbed

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/network"
)

func sites(count int) (all []Site) {
	for i := range count {
		all = append(all, Site{Name: cluster.Site(fmt.Sprint("s", i)), Nodes: 3, Link: network.Conditions{Mbit: 100, Queue: time.Second}})
	}
	return all
}

func TestFaultsInNamespaces(t *testing.T)    { testFaults(t, Options{}) }
func TestFaultsOnOwnDisks(t *testing.T)      { testFaults(t, Options{OwnDisks: true}) }
func TestUpAndDownInNamespaces(t *testing.T) { testUpAndDown(t, Options{}) }

func TestNodesMeetOnlyThroughTheNetwork(t *testing.T) {
	c := start(t, Options{Sites: sites(2)})
	links, err := c.Network()
	require.NoError(t, err)
	dial := "dial " + c.byName["s1/1"].api
	require.Empty(t, tell(t, c, "s0/1", dial))
	_, err = links.IsolateNode("s0/1")
	require.NoError(t, err)
	require.Contains(t, tell(t, c, "s0/1", dial), "timeout")
}

func TestPowerLossKeepsOnlySyncedWrites(t *testing.T) {
	c := start(t, Options{OwnDisks: true})
	for _, command := range []string{"write synced", "sync synced", "write unsynced"} {
		require.Empty(t, tell(t, c, victim, command))
	}
	require.Equal(t, "synced unsynced", tell(t, c, victim, "list"))
	undo, err := c.PowerLoss(victim)
	require.NoError(t, err)
	require.NoError(t, undo())
	require.Equal(t, "synced", tell(t, c, victim, "list"))
	require.Empty(t, tell(t, c, "north/2", "dial "+c.byName[victim].api))
}

func TestFullDiskFailsWrites(t *testing.T) {
	c := start(t, Options{OwnDisks: true})
	undo, err := c.FillDisk(victim)
	require.NoError(t, err)
	require.Contains(t, tell(t, c, victim, "write file"), "no space left on device")
	require.Empty(t, tell(t, c, "north/2", "write file"))
	require.NoError(t, undo())
	require.Empty(t, tell(t, c, victim, "write file"))
}

func TestNothingOutlivesAKilledLabInNamespaces(t *testing.T) {
	dir := t.TempDir()
	testKilledLab(t, "root", dir)
	require.Eventually(t, func() bool {
		paths, _ := filepath.Glob("/sys/block/loop*/loop/backing_file")
		for _, path := range paths {
			if image, _ := os.ReadFile(path); bytes.Contains(image, []byte(filepath.Base(filepath.Dir(dir)))) {
				return false
			}
		}
		return true
	}, time.Minute, 5*time.Millisecond, "a loop device is still attached")
}

func BenchmarkStart132Nodes(b *testing.B) {
	for b.Loop() {
		start(b, Options{Sites: sites(44)})
	}
}

func BenchmarkFault(b *testing.B) {
	c := start(b, Options{OwnDisks: true})
	for name, begin := range map[string]func(cluster.Node) (Undo, error){
		"pause": c.Pause, "kill": c.Kill, "kill-daemon": c.KillDaemon, "power-loss": c.PowerLoss, "disk-full": c.FillDisk, "wipe": c.Wipe,
	} {
		b.Run(name, func(b *testing.B) {
			var beginning time.Duration
			for b.Loop() {
				began := time.Now()
				undo, err := begin(victim)
				beginning += time.Since(began)
				require.NoError(b, err)
				require.NoError(b, undo())
				require.NoError(b, c.WaitReady(b.Context()))
			}
			b.ReportMetric(beginning.Seconds()*1e3/float64(b.N), "ms-to-begin")
		})
	}
}
