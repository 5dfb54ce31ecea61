package testbed

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/network"
)

// An Undo ends a fault. For a node's fault it also starts the daemon if none is
// running, as a service manager would, but does not wait for it: see WaitReady.
// A node takes one of this package's faults at a time. Those of Network may overlap.
type Undo = network.Undo

var errNoOwnDisk = errors.New("the cluster was started without a disk for each node")

// Kill ends all of a node's processes at once, desktops included, and empties its run_dir. Undo boots it.
func (c *Cluster) Kill(name cluster.Node) (Undo, error) {
	return c.fault(name, (*node).halt, nil)
}

// PowerLoss is Kill that also discards the node's unsynced writes. Its peers hear
// nothing, not even a reset, until it boots. It needs Options.OwnDisks.
func (c *Cluster) PowerLoss(name cluster.Node) (Undo, error) {
	var reconnect Undo
	return c.fault(name, func(n *node) (err error) {
		if n.disk.image == "" {
			return errNoOwnDisk
		}
		if reconnect, err = n.network.IsolateNode(name); err != nil {
			return err
		}
		return errors.Join(n.do(pause), cutPower(n.inside(n.disk.root)), n.halt())
	}, func(*node) error { return reconnect() })
}

// Wipe is Kill, after which the node boots on an empty disk.
func (c *Cluster) Wipe(name cluster.Node) (Undo, error) {
	return c.fault(name, (*node).halt, func(n *node) error { return n.disk.reset("") })
}

// Rollback is Kill, after which the node boots on its latest Snapshot.
func (c *Cluster) Rollback(name cluster.Node) (Undo, error) {
	return c.fault(name, func(n *node) error {
		if _, err := os.Stat(n.disk.snapshot); err != nil {
			return fmt.Errorf("no snapshot to roll back to: %w", err)
		}
		return n.halt()
	}, func(n *node) error { return n.disk.reset(n.disk.snapshot) })
}

// Snapshot keeps a copy of a node's disk as it is at one instant, for Rollback.
// Most is copied while the node runs. The whole node is then paused while the
// files that changed meanwhile are copied again, typically for some milliseconds.
func (c *Cluster) Snapshot(name cluster.Node) error {
	undo, err := c.fault(name, func(n *node) error {
		const timestampGrain = 20 * time.Millisecond
		began := time.Now().Add(-timestampGrain)
		if err := mirror(n.disk.snapshot, n.inside(n.disk.root), always, writeOut); err != nil {
			return err
		}
		var changed []string
		later := func(path string) error { changed = append(changed, path); return nil }
		err := errors.Join(n.do(pause), mirror(n.disk.snapshot, n.inside(n.disk.root), began, later), n.do(resume))
		for _, path := range changed {
			err = errors.Join(err, writeOut(path))
		}
		return err
	}, nil)
	if err != nil {
		return err
	}
	return undo()
}

// Pause stops all of a node's processes at once, with SIGSTOP. Its kernel still
// answers. Undo sends SIGCONT to those that were running.
func (c *Cluster) Pause(name cluster.Node) (Undo, error) {
	return c.fault(name, ordering(pause), ordering(resume))
}

// KillDaemon ends a node's daemon, and leaves its desktops and its run_dir.
func (c *Cluster) KillDaemon(name cluster.Node) (Undo, error) {
	return c.fault(name, ordering(killDaemon), nil)
}

// StopDaemon is KillDaemon with SIGTERM, as a service manager would send.
func (c *Cluster) StopDaemon(name cluster.Node) (Undo, error) {
	return c.fault(name, ordering(stopDaemon), nil)
}

// ReloadDaemon replaces a node's daemon by 'node reload'. That is over by the time that it returns.
func (c *Cluster) ReloadDaemon(name cluster.Node) (Undo, error) {
	return c.fault(name, ordering(reloadDaemon), nil)
}

// PauseDaemon stops a node's daemon, and leaves its desktops running.
func (c *Cluster) PauseDaemon(name cluster.Node) (Undo, error) {
	return c.fault(name, ordering(pauseDaemon), ordering(resume))
}

// FillDisk takes all the free space under a node's data_dir, so that writes that
// need more fail with ENOSPC. The node can still use what it frees. It needs Options.OwnDisks.
func (c *Cluster) FillDisk(name cluster.Node) (Undo, error) { return c.CrowdDisk(name, 0) }

// CrowdDisk is FillDisk, but leaves some bytes free.
func (c *Cluster) CrowdDisk(name cluster.Node, spare int64) (Undo, error) {
	return c.fault(name, func(n *node) error {
		if n.disk.image == "" {
			return errNoOwnDisk
		}
		return fill(n.inside(n.disk.ballast()), spare)
	}, func(n *node) error { return os.Remove(n.inside(n.disk.ballast())) })
}

// SealFolder has a folder in a node's data_dir refuse new files, while those that are open still work. It needs Options.OwnDisks.
func (c *Cluster) SealFolder(name cluster.Node, folder string) (Undo, error) {
	chattr := func(change string) func(*node) error {
		return func(n *node) error {
			if n.disk.image == "" {
				return errNoOwnDisk
			}
			return exec.Command("chattr", change, n.inside(filepath.Join(n.disk.data(), folder))).Run()
		}
	}
	return c.fault(name, chattr("+i"), chattr("-i"))
}

// SlowDisk makes each of a node's syncs take longer by the delay, or until Undo. It needs Options.SlowDisks.
func (c *Cluster) SlowDisk(name cluster.Node, delay time.Duration) (Undo, error) {
	braking := func(delay time.Duration) func(*node) error {
		return func(n *node) error {
			if !n.options.SlowDisks {
				return errors.New("the cluster was started without the means to slow its disks")
			}
			_, err := n.supervisor.Call(order{Action: brake, Delay: delay})
			return err
		}
	}
	return c.fault(name, braking(delay), braking(0))
}

func ordering(a action) func(*node) error { return func(n *node) error { return n.do(a) } }

// fault calls begin now, and end, unless that is nil, when the fault is undone. Both hold the node's lock.
func (c *Cluster) fault(name cluster.Node, begin, end func(*node) error) (Undo, error) {
	n, ok := c.byName[name]
	if !ok {
		return nil, fmt.Errorf("the cluster has no node %q", name)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.faulty || n.supervisor == nil {
		return nil, fmt.Errorf("node %s is off or has a fault already", name)
	}
	if err := begin(n); err != nil {
		return nil, fmt.Errorf("node %s: %w", name, err)
	}
	n.faulty = true
	return sync.OnceValue(func() error {
		n.mu.Lock()
		defer n.mu.Unlock()
		if n.closed {
			return nil
		}
		n.faulty = false
		if end != nil {
			if err := end(n); err != nil {
				return fmt.Errorf("node %s: %w", name, err)
			}
		}
		return n.revive()
	}), nil
}
