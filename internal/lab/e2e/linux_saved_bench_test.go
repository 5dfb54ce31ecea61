//go:build external

package e2e

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/lab/smallguest"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

var wakeFilled = flag.Int("wake-filled", 0, "how many `MiB` of a guest of 8 GiB to fill with programs, before it is put to sleep and woken")

func TestMeasureWakingALinuxGuest(t *testing.T) {
	if *wakeFilled == 0 {
		t.Skip("needs -wake-filled")
	}
	takeTurn(t)
	w, image := emptyWorld(t), filepath.Join(t.TempDir(), "small.raw")
	w.raise(testbed.Options{Sites: threeSites(), Loopback: true})
	for _, node := range w.Nodes(north) { // the world's own folder is in RAM
		saves := filepath.Join(w.nodes[node].DataDir, "saves")
		require.NoError(t, errors.Join(os.Remove(saves), os.Symlink(t.TempDir(), saves)))
	}
	require.NoError(t, smallguest.Build(t.Context(), image, serverPrograms...))
	g := w.createFrom(image, "--guest", "qemu", "--memory", "8GiB")
	shell := g.login()
	run := func(command string) string {
		said, err := shell.Run(command)
		require.NoError(t, err, said)
		return said
	}
	run(fmt.Sprintf("mount -t tmpfs -o size=%dm t /tmp; find /bin /lib /usr -type f | xargs cat >/programs; while cat /programs >>/tmp/all; do :; done", *wakeFilled))
	const look = "tail -c 9999999 /tmp/all | md5sum"
	before := run(look)
	daemons := func() (sum uint64) {
		for _, node := range w.Nodes(north) {
			usage, err := w.Usage(node)
			require.NoError(t, err)
			sum += uint64(usage.AnonBytes)
		}
		return sum
	}
	t.Logf("awake, the site's daemons have %s", humanize.IBytes(daemons()))

	for round := range 4 {
		ahead := round >= 2
		if ahead {
			now := durationpb.New(time.Since(time.Now().Truncate(24 * time.Hour)).Truncate(time.Minute))
			_, err := w.api.SetCommute(w.soon(), &apiv1.SetCommuteRequest{Name: g.name, HomeSite: string(north), WorkSite: string(north), LeavesHome: now})
			require.NoError(t, err)
		}
		g.console.shut(func() {
			began := time.Now()
			g.doze()
			t.Logf("asleep after %v", time.Since(began))
			loads := func() int { return strings.Count(w.log(g.host()), "ahead of its user") }
			if ahead {
				w.eventually(func(c *assert.CollectT) { assert.Greater(c, loads(), round-2) })
			} else {
				w.eventually(func(c *assert.CollectT) { assert.Empty(c, w.qemus()) })
				if round == 0 {
					time.Sleep(45 * time.Second) // in which the daemons give their buffers back
				}
				files, _ := filepath.Glob(filepath.Join(w.nodes[g.host()].DataDir, "saves", "*"))
				info, err := os.Stat(files[0])
				require.NoError(t, err)
				t.Logf("a copy takes %s of disk, and the daemons have %s", humanize.IBytes(uint64(info.Size())), humanize.IBytes(daemons()))
				cached, err := exec.CommandContext(w.soon(), "fincore", "--noheadings", "--output", "RES", files[0]).Output()
				require.NoError(t, err)
				t.Logf("the page cache has %s of it", bytes.TrimSpace(cached))
			}
			began = time.Now()
			w.must("desktop", "wake", g.name)
			t.Logf("awake after %v; loaded ahead: %v", time.Since(began), ahead)
		})
		require.Equal(t, before, run(look))
	}
}
