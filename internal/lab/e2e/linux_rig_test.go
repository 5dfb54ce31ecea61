//go:build external

package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/smallguest"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

const emulator = "qemu-system-x86_64"

// A linux is the small guest as a desktop. Its user sits at the desk, and runs "driftdesk connect" for each service.
type linux struct {
	*desktop
	user    shell
	console *connector
}

// bootLinux gives an empty world a cluster, and the small guest at north.
func (w *world) bootLinux(options testbed.Options) *linux {
	w.raise(options)
	return w.createLinux()
}

func (w *world) createLinux(programs ...string) *linux {
	image := filepath.Join(w.t.TempDir(), "small.raw")
	require.NoError(w.t, smallguest.Build(w.t.Context(), image, programs...))
	return w.createFrom(image, "--guest", "qemu", "--memory", "192MiB")
}

func (w *world) createFrom(image string, flags ...string) *linux {
	w.on("north/1").must("image", "import", image, "--name", "small", "--site", string(north))
	w.must(append([]string{"desktop", "create", "anns", "--user", "ann", "--image", "small", "--site", string(north)}, flags...)...)
	g := &linux{desktop: w.desktop("anns")}
	g.user, _ = w.issue("ann", desk)
	g.console = g.user.connect(g.name, "--follow=false", "--service", "console")
	return g
}

// login opens the console of a guest that has booted since the last time.
func (g *linux) login() *smallguest.Shell {
	g.t.Helper()
	shell, err := smallguest.Login(g.console.open())
	require.NoError(g.t, err)
	return shell
}

func (g *linux) host() cluster.Node { return cluster.Node(g.show().GetHost()) }

// A qemu is a process of one of the world's nodes, by the IDs that the test sees.
type qemu struct {
	pid, supervisor int
	node            cluster.Node
	stopped         bool
}

// privateMemory returns how many bytes a process has that are of no file, and so not its guest's.
func (w *world) privateMemory(pid int) int64 {
	_, rest, _ := strings.Cut(string(w.read(filepath.Join("/proc", strconv.Itoa(pid), "status"))), "RssAnon:")
	kib, err := strconv.ParseInt(strings.Fields(rest)[0], 10, 64)
	require.NoError(w.t, err)
	return kib << 10
}

// qemus asks the kernel, and believes no node.
func (w *world) qemus() (found []qemu) {
	folders, _ := filepath.Glob("/proc/[0-9]*")
	for _, folder := range folders {
		// A process that has ended has none of these.
		program, _ := os.Readlink(folder + "/exe")
		if filepath.Base(program) != emulator {
			continue
		}
		environment, _ := os.ReadFile(folder + "/environ")
		stat, _ := os.ReadFile(folder + "/stat") // "PID (NAME) STATE PARENT ..."
		variables, fields := strings.Split(string(environment), "\x00"), strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
		if len(fields) < 2 || !slices.Contains(variables, stepsVariable+"="+w.stepsPath()) {
			continue
		}
		for node := range w.nodes {
			if slices.Contains(variables, "DRIFTDESK_NODE="+string(node)) {
				pid, _ := strconv.Atoi(filepath.Base(folder))
				parent, _ := strconv.Atoi(fields[1])
				found = append(found, qemu{pid, parent, node, fields[0] == "T"})
			}
		}
	}
	return found
}

func (w *world) qemusOn(node cluster.Node) []qemu {
	return slices.DeleteFunc(w.qemus(), func(q qemu) bool { return q.node != node })
}
