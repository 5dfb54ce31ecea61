package testbed

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"sync"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/reexec"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

// The keeper is the background process that holds a cluster from Up to Down. It
// locks a file for as long as it lives. The lock names it, so no process ID can be stale.
const keeperRole reexec.Role = "driftdesk-lab"

func init() { keeperRole.Play(keep) }

func keeperLock(dir string) string { return filepath.Join(dir, "lab.lock") }

// ErrNotUp is Down's error where no cluster is running.
var ErrNotUp = errors.New("no cluster is up")

// Running describes a cluster that Up left running.
type Running struct {
	ClientPath string // an admin's client.toml, which reaches every node through 127.0.0.1
	Logs       string // the folder of the nodes' logs
	Shaper     string // as Cluster.Shaper
}

// Up starts a cluster that outlives the caller, and returns once it is ready.
// Options.OnExit is not used: exits are logged in logs/lab.log.
func Up(ctx context.Context, options Options) (Running, error) {
	if err := os.MkdirAll(logsPath(options.Dir), 0o700); err != nil {
		return Running{}, err
	}
	log, err := os.OpenFile(filepath.Join(logsPath(options.Dir), "lab.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return Running{}, err
	}
	defer log.Close()
	cmd := keeperRole.Command()
	cmd.Stderr = log
	child, err := reexec.Start[Options, Running](cmd)
	if err != nil {
		return Running{}, err
	}
	stop := context.AfterFunc(ctx, func() { _ = cmd.Process.Signal(unix.SIGTERM) })
	running, err := child.Call(options)
	if !stop() {
		err = errors.Join(ctx.Err(), err)
	}
	if err != nil {
		return Running{}, errors.Join(err, child.Close())
	}
	return running, child.Detach()
}

// Down closes the cluster that Up started in dir, and returns once it has gone.
func Down(dir string) error {
	file, err := os.OpenFile(keeperLock(dir), os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w in %s", ErrNotUp, dir)
	} else if err != nil {
		return err
	}
	defer file.Close()
	holder := unix.Flock_t{Type: unix.F_WRLCK}
	if err := unix.FcntlFlock(file.Fd(), unix.F_GETLK, &holder); err != nil {
		return fmt.Errorf("find the cluster's process: %w", err)
	}
	if holder.Type == unix.F_UNLCK {
		return fmt.Errorf("%w in %s", ErrNotUp, dir)
	}
	if holder.Pid <= 0 {
		return fmt.Errorf("the cluster in %s was started in another PID namespace", dir)
	}
	if err := unix.Kill(int(holder.Pid), unix.SIGTERM); err != nil {
		return fmt.Errorf("stop the cluster's process %d: %w", holder.Pid, err)
	}
	return unix.FcntlFlock(file.Fd(), unix.F_SETLKW, &unix.Flock_t{Type: unix.F_WRLCK})
}

type keeper struct {
	lock       *os.File
	cluster    *Cluster
	forwarders sync.WaitGroup
}

func keep() error {
	ctx, stop := signal.NotifyContext(context.Background(), unix.SIGTERM, unix.SIGINT)
	defer stop()
	var k keeper
	var up bool
	err := reexec.Serve(func(options Options) (Running, error) {
		running, err := k.up(ctx, options)
		up = err == nil
		return running, err
	})
	if up && err == nil {
		<-ctx.Done()
	}
	stop()
	k.forwarders.Wait()
	if k.cluster != nil {
		err = errors.Join(err, k.cluster.Close(), k.lock.Close())
	}
	return err
}

func (k *keeper) up(ctx context.Context, options Options) (_ Running, err error) {
	if k.lock, err = os.OpenFile(keeperLock(options.Dir), os.O_RDWR|os.O_CREATE, 0o600); err != nil {
		return Running{}, err
	}
	if err := unix.FcntlFlock(k.lock.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}); err != nil {
		return Running{}, fmt.Errorf("a cluster is up in %s already: %w", options.Dir, err)
	}
	options.OnExit = func(_ cluster.Node, err error) { slog.Error("a daemon exited", "error", err) }
	if k.cluster, err = Start(ctx, options); err != nil {
		return Running{}, err
	}
	running := Running{ClientPath: config.LocalClientPath(k.cluster.folder.state), Logs: k.cluster.folder.logs, Shaper: k.cluster.Shaper()}
	admin, err := config.LoadClient(running.ClientPath)
	if err != nil {
		return Running{}, err
	}
	if k.cluster.network != nil {
		admin.Via = map[string]string{}
		for _, n := range k.cluster.nodes {
			if admin.Via[n.api], err = k.expose(ctx, n); err != nil {
				return Running{}, err
			}
		}
	}
	text, err := toml.Marshal(admin)
	if err != nil {
		return Running{}, err
	}
	return running, os.WriteFile(running.ClientPath, text, 0o600)
}
