//go:build external

package e2e

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/net/config"
)

func TestTheDoctorFindsWhatIsWrongAndSaysHowToMendIt(t *testing.T) {
	w := newWorld(t, shaped(100))
	const patient = "north/1"
	examine := func() string {
		return w.on(patient).run("doctor", "--config", config.LocalNodePath(filepath.Join(w.dir, "lab-cluster"), patient)).stdout
	}
	healthy := examine()
	for _, line := range []string{"ports +all 9 nodes answer", "mtu +the largest", "clocks +each node", "bbr", "layers"} {
		require.Regexp(t, "(?m)^ok +"+line, healthy)
	}
	require.Regexp(t, "FAIL +sync .*tmpfs.*\n +to mend", healthy)

	w.hit(w.KillDaemon, "south/2")
	w.hit(w.PauseDaemon, "south/3") // its kernel still takes connections
	narrow := exec.Command("sh", "-c", "ip link set $(ip -o route get "+w.links().Addr("west/1").String()+" | grep -oP 'dev \\K\\S+') mtu 1400")
	require.NoError(t, w.links().Do(patient, narrow.Run))
	sick := examine()
	require.Regexp(t, "FAIL +ports +south/2 does not answer on TCP.*\n +to mend: start its daemon", sick)
	require.Regexp(t, "FAIL +ports +south/3 does not answer on UDP.*\n +to mend: let UDP", sick)
	require.Regexp(t, "FAIL +mtu +small datagrams reach west/1", sick)
}

func TestTheDoctorFindsARottenLayer(t *testing.T) {
	w := onLoopback(t)
	var rotten int
	for _, node := range w.Nodes(north) {
		files, _ := filepath.Glob(filepath.Join(w.nodes[node].LayersDir(), "*.layer"))
		for _, file := range files {
			w.hit(w.KillDaemon, node) // or it might mend it
			w.flip(file, 100)
			o := w.on(node).run("doctor", "--config", config.LocalNodePath(filepath.Join(w.dir, "lab-cluster"), node))
			require.Equal(t, failed, o.code)
			require.Regexp(t, "FAIL +layers .*damaged.*\n +to mend", o.stdout)
			require.Regexp(t, "warn +ports .*daemon is not running", o.stdout)
			rotten++
		}
	}
	require.Positive(t, rotten)
}
