package node

import (
	"errors"
	"path/filepath"

	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/guest/process"
)

// The folders of run_dir that hold guests, one for each driver.
const standinFolder, qemuFolder = "guests", "qemu"

// endGuestsIfOut takes why the daemon has ended. If the node is out of its cluster for good, no later daemon
// would end the processes that hold users' memory: those of desktops that have just left, were on their way, or did not answer.
func (n *node) endGuestsIfOut(why error) {
	out := errors.Is(why, site.ErrRemoved) || errors.Is(why, site.ErrLost)
	if !out || readOwner(filepath.Join(n.cfg.RunDir, ownerFile)) != n.owner() {
		return
	}
	for _, folder := range []string{standinFolder, qemuFolder} {
		if err := process.KillAll(filepath.Join(n.cfg.RunDir, folder)); err != nil {
			n.log.Warn("cannot clear up after this node's desktops", "error", err)
		}
	}
}
