package testbed

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/lab/reexec"
)

const supervisorRole reexec.Role = "driftdesk-supervisor"

func init() { supervisorRole.Play(supervise) }

type action int

const (
	boot        action = iota
	startDaemon        // unless it is running
	killDaemon
	stopDaemon
	pauseDaemon
	pause   // every process
	resume  // what pause or pauseDaemon stopped
	halt    // kill every process
	measure // the daemon
	brake   // its syncs
	reloadDaemon
)

type order struct {
	Action  action
	Machine machine       // for boot
	Delay   time.Duration // for brake
}

type machine struct {
	Command, Env []string // the daemon's
	RunDir       string
	Namespaced   bool   // the supervisor is first in new PID and mount namespaces
	Braked       bool   // the daemon starts under a syncBrake
	Image, Mount string // Image, if set, is mounted on Mount
}

// A supervisor is a node's init. Every process of the node descends from it,
// because it adopts orphans. It ends them all when its parent hangs up or dies.
type supervisor struct {
	exits *os.File // takes a line whenever the daemon exits by itself
	syncs syncBrake

	mu      sync.Mutex // guards what follows, and is held to reap
	machine machine
	daemon  int   // or 0 if none is running
	stopped []int // by pause or pauseDaemon
	halted  bool
}

func supervise() error {
	const exitsFD = 3
	unix.CloseOnExec(exitsFD)
	s := &supervisor{exits: os.NewFile(exitsFD, "exits"), syncs: syncBrake{held: map[uint64]*time.Timer{}}}
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return fmt.Errorf("adopt orphans: %w", err)
	}
	// Catching SIGPIPE keeps a parent that dies during a call from ending this process too early.
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, unix.SIGCHLD, unix.SIGPIPE)
	go func() {
		for range signals {
			s.mu.Lock()
			s.reap()
			s.mu.Unlock()
		}
	}()

	err := reexec.Serve(func(o order) (Usage, error) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if o.Action == measure && s.daemon != 0 {
			return usageOf(s.daemon)
		}
		return Usage{}, s.obey(o)
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.halted && s.machine.RunDir != "" {
		// The parent died, so nobody else will tidy up. The last supervisor to get here removes the shared folder.
		err = errors.Join(err, s.halt(), os.RemoveAll(s.machine.RunDir))
		_ = os.Remove(filepath.Dir(s.machine.RunDir))
	}
	return err
}

func (s *supervisor) obey(o order) error {
	switch o.Action {
	case boot:
		s.machine = o.Machine
		return s.machine.mount()
	case startDaemon:
		return s.startDaemon()
	case killDaemon:
		return s.endDaemon(unix.SIGKILL)
	case stopDaemon:
		return s.endDaemon(unix.SIGTERM)
	case reloadDaemon:
		return s.reloadDaemon()
	case pauseDaemon:
		if s.daemon != 0 {
			s.stopped = append(s.stopped, s.daemon)
			StopProcesses(s.daemon)
		}
	case pause:
		stopped, err := stopDescendants()
		s.stopped = append(s.stopped, stopped...)
		return err
	case resume:
		signalEach(unix.SIGCONT, s.stopped...)
		s.stopped = nil
	case brake:
		s.syncs.set(o.Delay)
	case halt:
		return s.halt()
	}
	return nil
}

func (m machine) mount() error {
	if !m.Namespaced {
		return nil
	}
	if err := unix.Mount("proc", "/proc", "proc", unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOEXEC, ""); err != nil {
		return fmt.Errorf("mount /proc: %w", err)
	}
	if m.Image == "" {
		return nil
	}
	return mountImage(m.Image, m.Mount)
}

func (s *supervisor) startDaemon() error {
	if s.reap(); s.daemon != 0 {
		return nil
	}
	cmd := exec.Command(s.machine.Command[0], s.machine.Command[1:]...)
	cmd.Env, cmd.Stdout, cmd.Stderr = s.machine.Env, os.Stderr, os.Stderr
	cmd.SysProcAttr = &unix.SysProcAttr{Setsid: true} // as systemd starts it
	start := cmd.Start
	if s.machine.Braked {
		start = func() error { return s.syncs.start(cmd.Start) }
	}
	if err := start(); err != nil {
		return err
	}
	s.daemon = cmd.Process.Pid
	return cmd.Process.Release()
}

// reloadDaemon does as 'systemctl reload'. The new daemon is an orphan, and so becomes this process's child.
func (s *supervisor) reloadDaemon() error {
	cmd := exec.Command(s.machine.Command[0], append(slices.Clone(s.machine.Command[1:]), "reload")...)
	cmd.Env, cmd.Stderr = s.machine.Env, os.Stderr
	said, err := cmd.Output()
	if err == nil {
		_, err = fmt.Sscanf(string(said), "the daemon is now process %d", &s.daemon)
	}
	return err
}

// endDaemon returns once the daemon's sockets and locks are free.
func (s *supervisor) endDaemon(signal unix.Signal) error {
	if s.reap(); s.daemon == 0 {
		return nil
	}
	signalEach(signal, s.daemon)
	_, err := unix.Wait4(s.daemon, nil, 0, nil)
	s.daemon = 0
	return err
}

// halt stops every process before it kills any, so that none sees another die.
func (s *supervisor) halt() error {
	s.reap()
	s.daemon, s.halted = 0, true
	if _, err := stopDescendants(); err != nil {
		return err
	}
	for {
		processes, err := descendants()
		if err != nil {
			return err
		}
		for _, p := range processes {
			signalEach(unix.SIGKILL, p.pid)
		}
		if _, err := unix.Wait4(-1, nil, 0, nil); errors.Is(err, unix.ECHILD) {
			return nil
		}
		s.reap()
	}
}

// reap collects the children that have exited.
func (s *supervisor) reap() {
	for {
		var status syscall.WaitStatus
		pid, _ := syscall.Wait4(-1, &status, syscall.WNOHANG, nil)
		if pid <= 0 {
			return
		}
		if pid != s.daemon {
			continue
		}
		s.daemon = 0
		if status.Signaled() {
			fmt.Fprintln(s.exits, "signal:", status.Signal())
		} else {
			fmt.Fprintln(s.exits, "exit status", status.ExitStatus())
		}
	}
}
