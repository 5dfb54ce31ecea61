package qemu

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/guest/qemu/qmp"
	"github.com/driftdesk/driftdesk/internal/guest/qemu/vdagent"
	"github.com/driftdesk/driftdesk/internal/guest/socket"
)

const (
	startTimeout = time.Minute

	// failedSaveEnds is how long QEMU has to close the stream of a save that it has reported as failed.
	failedSaveEnds = 250 * time.Millisecond

	// supervisorTimeout leaves a supervisor the time to report a QEMU that does not start.
	supervisorTimeout = startTimeout + 15*time.Second

	// endTimeout is how long a QEMU that has failed has to end, and so to say why.
	endTimeout = time.Second

	// exitTimeout is that for one which has hung up. A large one is slow to exit, and a power-off must not be taken for a crash.
	exitTimeout = 15 * time.Second

	maxComplaint = 2048
)

// An emulator is a QEMU process. But for wait and its process, it is for one goroutine at a time.
type emulator struct {
	cmd       *exec.Cmd
	dir       string
	monitor   *qmp.Client
	setter    net.Conn   // to the guest's agent, if it has one
	starting  chan error // tells when a QEMU that waited for its firmware has a monitor; nil if it has
	asking    sync.Mutex // held while monitor is in use by aside
	cpus      int
	disk      string // as QEMU is told of it
	extras    []qmp.Args
	replugged time.Time              // when the last device that has been put back was ejected
	complaint lastBytes              // its standard error
	haltedIn  atomic.Pointer[string] // the state for which it was killed

	ended chan struct{}
	exit  error // once ended
}

// lastBytes keeps the end of what is written to it.
type lastBytes []byte

func (b *lastBytes) Write(p []byte) (int, error) {
	*b = append(*b, p...)
	*b = (*b)[max(len(*b)-maxComplaint, 0):]
	return len(p), nil
}

// startEmulator starts a QEMU whose machine is stopped. It calls started before anything waits for that process.
// QEMU dies with the calling thread. The supervisor's end frees whatever an error leaves.
func startEmulator(s spec, ram, disk, card *os.File, agent *vdagent.Agent, c *console, u *uefi, started func(pid int) error) (*emulator, error) {
	if err := writeSeed(filepath.Join(s.Dir, seedFile), s.Config, s.Settings); err != nil {
		return nil, err
	}
	monitor, theirs, err := socket.Pair()
	if err != nil {
		return nil, err
	}
	setter, port, err := socket.Pair()
	if err != nil {
		return nil, err
	}
	e := &emulator{setter: setter, cmd: confined(s.Program, s.arguments()...), dir: s.Dir, cpus: s.Settings.CPUs, ended: make(chan struct{})}
	e.disk, e.extras = s.disk(), s.extras(latestModel)
	e.cmd.Dir, e.cmd.Stdin, e.cmd.Stdout, e.cmd.Stderr = s.Dir, c.stdin, c.stdout, &e.complaint
	e.cmd.ExtraFiles = []*os.File{ram, theirs, disk, card, agent.Theirs, port}
	var waits chan struct{}
	if u != nil {
		e.cmd.ExtraFiles, waits = append(e.cmd.ExtraFiles, u.theirs...), u.asked
	}
	// A supervisor's sockets can close a moment before QEMU dies with it. QEMU would then tell even a stopped guest that its ports
	// have lost their host, and so change a memory that is still to be read. It is given both ends, so that it sees no such thing.
	kept, err := copiesOf(agent.Ours(), setter)
	if err != nil {
		return nil, err
	}
	for _, end := range kept {
		defer end.Close()
	}
	e.cmd.ExtraFiles = append(e.cmd.ExtraFiles, kept...)
	e.cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := errors.Join(e.cmd.Start(), theirs.Close(), disk.Close(), card.Close(), port.Close()); err != nil {
		return nil, fmt.Errorf("%w: %w", guest.ErrNoEmulator, err)
	}
	_ = monitor.SetDeadline(time.Now().Add(startTimeout))
	configured := make(chan error, 1)
	go func() { configured <- e.configure(monitor, s.Config.Arriving) }()
	select {
	case err = <-configured:
	case <-waits:
		e.starting = configured
	}
	if err == nil {
		err = errors.Join(started(e.cmd.Process.Pid), monitor.SetDeadline(time.Time{}))
	}
	go func() {
		defer close(e.ended)
		e.exit = e.cmd.Wait()
	}()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", guest.ErrNoEmulator, e.explain(err))
	}
	return e, nil
}

// copiesOf returns files that a child can be given without making their sockets block.
func copiesOf(agent int, setter *net.UnixConn) (copies []*os.File, failed error) {
	add := func(fd uintptr) {
		copied, err := unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0)
		copies, failed = append(copies, os.NewFile(uintptr(copied), "port")), cmp.Or(failed, err)
	}
	add(uintptr(agent))
	raw, err := setter.SyscallConn()
	if err == nil {
		err = raw.Control(add)
	}
	return copies, cmp.Or(err, failed)
}

func (e *emulator) configure(monitor net.Conn, arriving bool) (err error) {
	if e.monitor, err = qmp.Open(monitor); err != nil {
		return err
	}
	capabilities := []qmp.Args{{"capability": "x-ignore-shared", "state": true}, {"capability": "events", "state": true}}
	err = errors.Join(
		e.monitor.Execute("migrate-set-capabilities", qmp.Args{"capabilities": capabilities}, nil),
		e.monitor.Execute("migrate-set-parameters", qmp.Args{"max-bandwidth": int64(1) << 40}, nil),
	)
	if err != nil || !arriving {
		return err
	}
	return e.monitor.Execute("migrate-incoming", qmp.Args{"uri": "unix:" + incomingSocket}, nil)
}

// explain returns QEMU's own reason in place of an error that came of its end.
func (e *emulator) explain(err error) error {
	wait := endTimeout
	if hungUp(err) {
		wait = exitTimeout
	}
	select {
	case <-e.ended:
		return e.outcome()
	case <-time.After(wait):
		return err
	}
}

// outcome says why QEMU has ended.
func (e *emulator) outcome() error {
	said := bytes.TrimSpace(noPeer.ReplaceAll(e.complaint, nil))
	switch {
	case e.exit != nil && e.haltedIn.Load() != nil:
		return fmt.Errorf("QEMU halted the machine for good, in the state %s: %s", *e.haltedIn.Load(), said)
	case e.exit != nil:
		return fmt.Errorf("QEMU ended with %w: %s", e.exit, said)
	case bytes.Contains(said, []byte("terminating on signal")): // as when its node is shut down, which is no choice of the guest's
		return fmt.Errorf("QEMU was told to end: %s", said)
	}
	return errPoweredOff
}

var (
	errPoweredOff = errors.New("the virtual machine has powered off")
	errNoDevice   = errors.New("QEMU cannot add a device that the guest has")
)

// noPeer is how QEMU warns of a network to which no card has been added yet.
var noPeer = regexp.MustCompile(`.*warning: netdev \w+ has no peer\n`)

// aside uses the monitor of a running machine without waiting for it, or does nothing if the last such use has not ended.
// A QEMU that waits for its disk answers nothing, and only a stop puts the disk's requests off.
func (e *emulator) aside(use func()) {
	if e.asking.TryLock() {
		go func() {
			defer e.asking.Unlock()
			use()
		}()
	}
}

// busy reports whether aside would do nothing.
func (e *emulator) busy() bool {
	if !e.asking.TryLock() {
		return true
	}
	e.asking.Unlock()
	return false
}

func (e *emulator) pressPowerButton() error {
	e.aside(func() { _ = e.monitor.Execute("system_powerdown", nil, nil) }) // it fails only as QEMU ends
	return nil
}

func (e *emulator) resume() error { return e.monitor.Execute("cont", nil, nil) }

// stop returns once the processors have stopped, and the disk has answered all that was asked of it.
func (e *emulator) stop() error {
	e.asking.Lock()
	defer e.asking.Unlock()
	if err := e.monitor.Execute("stop", nil, nil); err != nil || !e.replug() {
		return err
	}
	// Only a machine that runs is reset, since QEMU would save a stopped one as never having started.
	if err := cmp.Or(e.resume(), e.reset()); err != nil {
		return err
	}
	return e.monitor.Execute("stop", nil, nil)
}

// save stores the devices of a machine that has stopped since it was last saved.
// It must read the stream to its end: QEMU reports completion sooner, but may refuse to resume until it has closed that.
// It has no timer, since a save that QEMU began late would wait for a reader for ever. Each has a new socket, so none can meet an earlier one's bytes.
// That has no path, since the guest's folder may have been removed.
func (e *emulator) save(d *devices, more []slot) error {
	// The emulator keeps the flags that SSE arithmetic has raised outside MXCSR, and saves only that. Showing the registers folds them in.
	if err := e.monitor.Execute("human-monitor-command", qmp.Args{"command-line": "info registers -a"}, nil); err != nil {
		return err
	}
	const name = "outgoing"
	stream, theirs, err := socket.Pair()
	if err != nil {
		return err
	}
	defer stream.Close()
	if err := errors.Join(e.monitor.Give(name, theirs), theirs.Close()); err != nil {
		return err
	}
	if err := e.monitor.Execute("migrate", qmp.Args{"uri": "fd:" + name}, nil); err != nil {
		return err
	}
	outcome := make(chan error, 1)
	go func() {
		err := e.migrated()
		if outcome <- err; err != nil { // QEMU may never close its end
			_ = stream.SetReadDeadline(time.Now().Add(failedSaveEnds))
		}
	}()
	err = d.store(stream, more...)
	_, _ = io.Copy(io.Discard, stream)
	return cmp.Or(<-outcome, err)
}

// load is for an arriving machine, once. It adds the extra devices, and then gives all their state.
func (e *emulator) load(ctx context.Context, extras []qmp.Args, d *devices, more []slot, edit func(plain []byte)) error {
	e.extras = extras
	for _, device := range extras {
		if err := e.monitor.Execute("device_add", device, nil); err != nil {
			return fmt.Errorf("%w: %w", errNoDevice, err)
		}
	}
	stream, err := socket.Dial(ctx, filepath.Join(e.dir, incomingSocket))
	if err != nil {
		return err
	}
	defer stream.Close()
	if err := errors.Join(d.replay(stream, edit, more...), stream.CloseWrite()); err != nil {
		return err
	}
	return e.migrated()
}

// migrated waits for the outcome of a migration that has begun.
func (e *emulator) migrated() error {
	var migration struct{ Status string }
	err := e.monitor.Await("MIGRATION", func(event qmp.Event) bool {
		return json.Unmarshal(event.Data, &migration) != nil || migration.Status == "completed" || migration.Status == "failed"
	})
	if err == nil && migration.Status != "completed" {
		err = errors.New("QEMU could not migrate its devices")
	}
	return err
}
