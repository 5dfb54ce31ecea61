//go:build external

package e2e

import (
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/smallguest"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

// shut stops a user's client for a while, as the lid of their laptop would.
func (c *connector) shut(meanwhile func()) {
	require.NoError(c.t, c.process.Signal(syscall.SIGSTOP))
	defer func() { assert.NoError(c.t, c.process.Signal(syscall.SIGCONT)) }()
	meanwhile()
}

// doze orders a sleep until that holds, since a user's last packet may be on its way.
func (d *desktop) doze() {
	d.eventually(func(c *assert.CollectT) {
		d.on(desk).run("desktop", "sleep", d.name)
		assert.Equal(c, apiv1.DesktopState_DESKTOP_STATE_ASLEEP, d.show().GetState())
	})
}

// sleepThroughTrouble has a desktop go to sleep, move to south, and lose its node there. It is still asleep afterwards.
func (d *desktop) sleepThroughTrouble() {
	d.doze()
	d.eventually(func(c *assert.CollectT) { assert.Empty(c, d.qemus()) })
	d.must("move", d.name, string(south))
	host := cluster.Node(d.savedAt(south).GetHost())
	d.hit(d.Kill, host)
	d.savedAt(south, host)
}

func TestALinuxGuestsUnsavedWorkOutlastsASleepAMoveAndItsNode(t *testing.T) {
	// The small guest keeps /tmp in its memory. What has been measured into a TPM lasts only until that is reset.
	const work, look = "dd if=/dev/urandom of=/tmp/draft bs=1M count=4 2>/dev/null; unsaved=words; (sleep 1000000 &)", "echo $unsaved; md5sum /tmp/draft; pidof sleep"
	const tpm = "; export LD_LIBRARY_PATH=/bin TPM2TOOLS_TCTI=device:/dev/tpmrm0; tpm2 "
	for name, c := range map[string]struct {
		build      func(t *testing.T, image string) error
		memory     string
		work, look string
	}{
		"bios": {func(t *testing.T, image string) error { return smallguest.Build(t.Context(), image) }, "192MiB", work, look},
		"uefi": {
			func(t *testing.T, image string) error { return smallguest.BuildUEFI(t.Context(), image) }, "512MiB",
			work + tpm + "pcrevent 16 /tmp/draft", look + tpm + "pcrread sha256:16",
		},
	} {
		t.Run(name, func(t *testing.T) {
			takeTurn(t)
			w, image := emptyWorld(t), filepath.Join(t.TempDir(), "small.raw")
			w.raise(testbed.Options{Sites: threeSites(), Loopback: true, FailoverAfter: 5 * time.Second})
			require.NoError(t, c.build(t, image))
			g := w.createFrom(image, "--guest", "qemu", "--memory", c.memory)
			shell := g.login()
			said, err := shell.Run(c.work)
			require.NoError(t, err, said)
			before, err := shell.Run(c.look)
			require.NoError(t, err, before)
			require.Contains(t, before, "words")
			g.console.shut(g.sleepThroughTrouble)
			after, err := shell.Run(c.look)
			require.NoError(t, err, after)
			require.Equal(t, before, after)
			require.Empty(t, g.show().GetStalls())
		})
	}
}
