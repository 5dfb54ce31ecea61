package main

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/driftdesk/driftdesk/internal/lab/prebuilt"
)

// A workshop is the folders of one run.
type workshop struct {
	dir  string // has a short path, since tests make Unix sockets under it
	kept string // outlasts the run if a test leaves something in it
}

func newWorkshop() (w workshop, err error) {
	if w.dir, err = os.MkdirTemp("", "ci"); err != nil {
		return w, err
	}
	w.kept = w.dir + "-kept"
	return w, errors.Join(os.Mkdir(w.path("m"), 0o700), os.Mkdir(w.path("built"), 0o700), os.Mkdir(w.kept, 0o700), os.Setenv(prebuilt.FolderVariable, w.path("built")))
}

func (w workshop) path(name ...string) string { return filepath.Join(w.dir, filepath.Join(name...)) }

func (w workshop) close() {
	_ = os.RemoveAll(w.dir)
	if files, _ := filepath.Glob(filepath.Join(w.kept, "_artifacts/*/*/*")); files == nil {
		_ = os.RemoveAll(w.kept)
	}
}

// apart gives a command a network, mounts and process IDs of its own. So no two jobs compete for a port, none leaves
// a process behind, and the audit's watcher, which reads every new process, sees only its own. The shell reaps orphans.
func apart(command ...string) []string {
	return append([]string{"unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc", "bash", "-c", `ip link set lo up && "$@"; exit $?`, "-"}, command...)
}

// inMemory is apart with temporary files on a tmpfs. Hundreds of nodes on one disk would all be slow at once, which no replica can make up for.
func (w workshop) inMemory(command ...string) []string {
	return apart(append([]string{"sh", "-c", `mount -t tmpfs tests "$0" && TMPDIR=$0 exec "$@"`, w.path("m")}, command...)...)
}
