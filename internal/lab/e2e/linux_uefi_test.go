//go:build external

package e2e

import (
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/smallguest"
)

var sealedMoves = flag.Int("sealed-moves", 2, "how many moves the guest with a sealed key makes")

func TestAKeyThatIsSealedInTheTPMGoesWhereverTheDiskDoes(t *testing.T) {
	options := shaped(1000)
	options.FailoverAfter = 8 * time.Second
	takeTurn(t)
	w := emptyWorld(t)
	w.raise(options)
	image := filepath.Join(t.TempDir(), "uefi.raw")
	require.NoError(t, smallguest.BuildUEFI(t.Context(), image))
	g := w.createFrom(image, "--memory", "512MiB")
	shell := g.login()
	opens := func(command string) {
		t.Helper()
		said, err := shell.Run(command)
		require.NoError(t, err, said)
		require.Contains(t, said, "disk: plans, variable: plans, secure: 1")
	}
	booted := func(how string) {
		t.Helper()
		t.Log(time.Now().Format(time.TimeOnly), how)
		shell = g.login()
		opens("vault")
	}
	hasNoKey := func(name string) {
		t.Helper()
		shell, err := smallguest.Login(w.on(desk).connect(name, "--follow=false", "--service", "console").open())
		require.NoError(t, err)
		said, err := shell.Run("export LD_LIBRARY_PATH=/bin TPM2TOOLS_TCTI=device:/dev/tpmrm0; tpm2 getcap handles-persistent && tpm2 getrandom --hex 1 >/dev/null && echo a TPM with no key")
		require.NoError(t, err, said)
		require.Equal(t, "a TPM with no key", strings.TrimSpace(said))
		w.must("desktop", "stop", name, "--force")
	}
	guests := filepath.Join(w.nodes[g.host()].RunDir, "qemu")
	require.NoError(t, os.Rename(guests, guests+".gone")) // or the guest would refill it meanwhile
	require.NoError(t, os.RemoveAll(guests+".gone"))
	opens("grep -w avx2 /proc/cpuinfo | grep -qw aes && vault plans")

	for i := range *sealedMoves {
		m := move(g.desktop, []cluster.Site{west, south}[i%2])
		t.Logf("%d bytes, and a freeze of %v", m.GetBytesSent(), m.GetFreeze().AsDuration())
		opens("vault")
	}

	host := g.host()
	back := w.hit(w.Kill, host)
	w.eventually(func(c *assert.CollectT) { assert.NotEqual(c, host, g.host()) })
	booted("after a failover")
	back()
	w.whole()

	w.must("desktop", "stop", g.name)
	w.must("desktop", "set", g.name, "--disk", "100MiB")
	w.must("desktop", "start", g.name)
	booted("on a larger disk")
	said, err := shell.Run(`dd if=/dev/vda bs=1M skip=74 2>/dev/null | cmp - /dev/zero 2>&1; blockdev --getsize64 /dev/vda`)
	require.NoError(t, err)
	require.Regexp(t, `(?s)EOF.*102760448`, said, "the guest sees nothing of its firmware's state")

	w.must("snapshot", "take", g.name, "sealed")
	w.must("snapshot", "clone", g.name, "sealed", "clone")
	hasNoKey("clone")

	w.hit(w.Pause, w.Nodes(south)...)
	w.must("site", "declare-lost", "south", "--switched-off", "--yes", "--any-plan")
	w.eventually(func(c *assert.CollectT) { assert.Contains(c, w.must("desktop", "recover"), "1 of 1") })
	w.must("desktop", "recover", g.name, "--yes", "--any-plan")
	booted("after its site was lost")

	w.must("desktop", "stop", g.name)
	w.must("desktop", "export", g.name, image+".out")
	w.must("desktop", "import", "copy", image+".out", "--site", "west", "--memory", "512MiB")
	g.desktop = w.desktop("copy")
	g.console = w.on(desk).connect(g.name, "--follow=false", "--service", "console")
	booted("from its export")

	w.must("image", "import", image+".out", "--name", "golden", "--site", "west")
	w.must("desktop", "create", "sibling", "--image", "golden", "--site", "west", "--memory", "512MiB")
	hasNoKey("sibling")
}
