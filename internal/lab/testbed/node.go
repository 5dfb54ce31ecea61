package testbed

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/network"
	"github.com/driftdesk/driftdesk/internal/lab/reexec"
)

// A node is one machine of the cluster. Each time it boots it gets a new supervisor.
type node struct {
	name     cluster.Node
	api      string
	settings string
	runDir   string
	log      string
	options  *Options
	network  *network.Network // nil on loopback
	client   *client.Client
	exit     atomic.Pointer[error] // why the latest daemon exited, if it did so by itself

	mu         sync.Mutex                  // guards what follows
	supervisor *reexec.Child[order, Usage] // nil while the node is off
	watcher    sync.WaitGroup
	disk       *disk
	faulty     bool
	closed     bool
}

func (n *node) dial(ctx context.Context, protocol, address string) (net.Conn, error) {
	if n.network == nil {
		return new(net.Dialer).DialContext(ctx, protocol, address)
	}
	return n.network.Dial(ctx, n.name, protocol, address)
}

func (n *node) do(a action) error {
	_, err := n.supervisor.Call(order{Action: a})
	return err
}

// revive boots the node if it is off, and starts its daemon if none is running.
func (n *node) revive() error {
	if n.supervisor == nil {
		if err := n.boot(); err != nil {
			return fmt.Errorf("boot node %s: %w", n.name, err)
		}
	}
	n.exit.Store(nil)
	return n.do(startDaemon)
}

func (n *node) boot() error {
	if err := os.Mkdir(n.runDir, 0o700); err != nil {
		return err
	}
	log, err := os.OpenFile(n.log, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	defer log.Close()
	exits, report, err := os.Pipe()
	if err != nil {
		return err
	}
	defer report.Close()
	n.watcher.Go(func() { n.watch(exits) })

	cmd := supervisorRole.Command()
	cmd.Stderr, cmd.ExtraFiles = log, []*os.File{report}
	cmd.Env = []string{"GOMAXPROCS=1"}
	start := func() (err error) {
		n.supervisor, err = reexec.Start[order, Usage](cmd)
		return err
	}
	if n.network == nil {
		err = start()
	} else {
		cmd.SysProcAttr.Cloneflags, cmd.SysProcAttr.Unshareflags = unix.CLONE_NEWPID, unix.CLONE_NEWNS
		err = n.network.Do(n.name, start)
	}
	if err != nil {
		return err
	}
	_, err = n.supervisor.Call(order{Action: boot, Machine: machine{
		Command:    []string{n.options.Executable, "node", "--config", n.settings},
		Env:        append(append(os.Environ(), n.options.Env...), "DRIFTDESK_NODE="+string(n.name)),
		RunDir:     n.runDir,
		Namespaced: n.network != nil,
		Braked:     n.options.SlowDisks,
		Image:      n.disk.image,
		Mount:      n.disk.root,
	}})
	return err
}

// watch reports the daemon's exits until the supervisor has gone.
func (n *node) watch(exits *os.File) {
	defer exits.Close()
	for lines := bufio.NewScanner(exits); lines.Scan(); {
		err := fmt.Errorf("the daemon of node %s ended by itself (%s); %s ends with:\n%s", n.name, lines.Text(), n.log, tail(n.log))
		n.exit.Store(&err)
		if n.options.OnExit != nil {
			n.options.OnExit(n.name, err)
		}
	}
}

func tail(path string) string {
	const most = 2000
	f, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer f.Close()
	_, _ = f.Seek(-most, io.SeekEnd) // fails on a shorter file, which is then read whole
	text, _ := io.ReadAll(io.LimitReader(f, most))
	return string(text)
}

// halt turns the node off. On return its processes are gone, its disk is unmounted and its run_dir is removed.
func (n *node) halt() error {
	var err error
	if n.supervisor != nil {
		err = errors.Join(n.do(halt), n.supervisor.Close())
		n.supervisor = nil
	}
	n.watcher.Wait()
	return errors.Join(err, os.RemoveAll(n.runDir))
}

func (n *node) close() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.closed = true
	if n.client != nil {
		n.client.Close()
	}
	return n.halt()
}

// inside returns a path by which this process sees a file as the running node does.
func (n *node) inside(path string) string {
	return fmt.Sprintf("/proc/%d/root%s", n.supervisor.Pid(), path)
}
