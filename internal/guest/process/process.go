package process

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/guest/memory"
	"github.com/driftdesk/driftdesk/internal/guest/port"
)

// Why Still or Ask fails, besides its context.
var (
	ErrNotPaused = errors.New("the guest is not paused")
	ErrExited    = errors.New("the guest's process has ended")
	ErrUnsaved   = errors.New("the state of the guest's devices could not be saved")
)

// A Guest is a guest.Guest that takes requests, if it is of a kind that does.
type Guest interface {
	guest.Guest

	// Ask waits until the guest has done a request.
	Ask(ctx context.Context, e Request) error

	// Takes reports whether the guest's release has a request.
	Takes(e Request) bool

	// These are guest.Emulator's.
	WarmUp() time.Duration
	AwaitWarmUp(ctx context.Context) (clock.Time, error)
	LastStop() time.Duration
	AwaitPowerOff(ctx context.Context) error
}

type closingTracker interface {
	memory.Tracker
	io.Closer
}

// A process is a daemon's hold on one guest.
type process struct {
	config  guest.Config
	dir     string
	region  *memory.Region
	tracker closingTracker
	port    *port.Port
	bell    bell
	pidfd   *os.File
	raw     syscall.RawConn // of pidfd

	killed, closing atomic.Bool
	done            chan struct{}
	said            error                         // why it failed, once done
	news            atomic.Pointer[chan struct{}] // closed and replaced by announce
	watcher         sync.WaitGroup

	mu          sync.RWMutex    // held for reading while the control page is in use
	page        *memory.Mapping // nil once closed
	lastCommand atomic.Uint32   // by then
}

// Attach takes charge of the guest whose folder is dir.
func Attach(ctx context.Context, dir string, log *slog.Logger) (Guest, error) {
	h, err := receiveHandover(ctx, filepath.Join(dir, SocketName))
	if err != nil {
		return nil, err
	}
	p := &process{config: h.Config, dir: dir, pidfd: h.files[processFile], done: make(chan struct{})}
	if err := p.open(h); err != nil {
		h.closeFiles()
		return nil, err
	}
	p.news.Store(new(make(chan struct{})))
	p.watcher.Go(func() { p.watch(log) })
	p.watcher.Go(func() { p.bell.listen(p.announce) })
	return p, nil
}

func (p *process) open(h *handover) (err error) {
	if p.raw, err = p.pidfd.SyscallConn(); err != nil {
		return err
	}
	if p.port, err = port.Open(h.files[portFile]); err != nil {
		return err
	}
	if p.bell.Port, err = port.Open(h.files[bellFile]); err != nil {
		return err
	}
	if p.region, err = memory.Open(h.files[memoryFile]); err != nil {
		return err
	}
	page, err := memory.Open(h.files[controlFile])
	if err != nil {
		return err
	}
	defer page.Close()
	if p.page, err = page.Map(); err != nil {
		return err
	}
	if len(h.Views) > 0 {
		p.tracker = memory.NewKernelTracker(p.region, h.Views...)
	} else if p.tracker, err = memory.NewComparingTracker(p.region); err != nil {
		return errors.Join(err, p.page.Close())
	}
	return nil
}

// watch waits for the process to end, or for Close.
func (p *process) watch(log *slog.Logger) {
	if p.raw.Read(reap) != nil {
		return
	}
	if p.said = lastWords(p.dir); p.said != nil {
		log.Warn("a guest failed", "desktop", p.config.Desktop, "guest", p.config.ID, "error", p.said)
	}
	close(p.done)
}

// reap reports whether the process behind a pidfd has ended, and collects it if it is this one's child.
func reap(pidfd uintptr) bool {
	fds := []unix.PollFd{{Fd: int32(pidfd), Events: unix.POLLIN}}
	for {
		if _, err := unix.Poll(fds, 0); !errors.Is(err, unix.EINTR) {
			break
		}
	}
	if fds[0].Revents == 0 {
		return false
	}
	_ = unix.Waitid(unix.P_PIDFD, int(pidfd), new(unix.Siginfo), unix.WEXITED|unix.WNOHANG, nil)
	return true
}

// steer calls use with the control page, unless the guest has been closed.
func (p *process) steer(use func(Control)) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	if p.page != nil {
		use(newControl(p.page, p.bell))
	}
}

func (p *process) permit() (now Permit) {
	p.steer(func(c Control) { now = c.Permit() })
	now.command = cmp.Or(now.command, p.lastCommand.Load())
	return now
}

func (p *process) Config() guest.Config    { return p.config }
func (p *process) Memory() *memory.Region  { return p.region }
func (p *process) Tracker() memory.Tracker { return p.tracker }
func (p *process) Port() *port.Port        { return p.port }
func (p *process) Done() <-chan struct{}   { return p.done }
func (p *process) Epoch() cluster.Epoch    { return p.permit().Epoch }
func (p *process) Paused() bool            { return p.permit().Paused() }
func (p *process) LeaseEnd() clock.Time    { return p.permit().Until }
func (p *process) Lease(until clock.Time)  { p.steer(func(c Control) { c.lease(until) }) }
func (p *process) Pause()                  { p.steer(func(c Control) { c.setPaused(true) }) }

func (p *process) Resume() {
	p.steer(func(c Control) { c.setPaused(false) })
	p.announce()
}

func (p *process) SetEpoch(e cluster.Epoch) {
	p.steer(func(c Control) {
		c.epoch.Store(uint64(e))
		c.bell.ring()
	})
}

func (p *process) Retire() {
	p.steer(func(c Control) {
		c.retired.Store(1)
		c.bell.ring()
	})
}

func (p *process) SetNote(note []byte) { p.steer(func(c Control) { c.setNote(note) }) }

func (p *process) Note() (note []byte) {
	p.steer(func(c Control) { note = c.getNote() })
	return note
}

func (p *process) Exited() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}

func (p *process) Kill() {
	p.Lease(0) // a tenant takes a moment to end
	// One call suits a process and the other a tenant. Control fails only after Close.
	_ = p.raw.Control(func(fd uintptr) {
		p.killed.Store(true)
		_ = unix.PidfdSendSignal(int(fd), unix.SIGKILL, nil, 0)
		_ = unix.Shutdown(int(fd), unix.SHUT_WR)
	})
}

func (p *process) Still(ctx context.Context) error {
	command := p.permit().command
	return p.await(ctx, func(c Control) (bool, error) {
		if !paused(command) || c.command.Load() != command {
			return false, ErrNotPaused
		}
		return c.answer(command)
	})
}

func (p *process) Ask(ctx context.Context, e Request) error {
	var asked uint32
	p.steer(func(c Control) {
		asked = c.requests[e].asked.Add(1)
		c.bell.ring()
	})
	return p.await(ctx, func(c Control) (bool, error) {
		switch {
		case !c.takes(e):
			return false, guest.ErrOldProcess
		case c.off.Load() != 0:
			return false, guest.ErrPoweredOff
		case c.requests[e].done.Load() < asked:
			return false, nil
		case e == Checkpoint && c.putOff.Load() >= asked:
			return true, c.explanation()
		}
		return true, nil
	})
}

func (p *process) Answer(ctx context.Context) error {
	if !p.Takes(Answer) { // a tenant of a process that an earlier release started
		return nil
	}
	return p.Ask(ctx, Answer)
}

func (p *process) LastStop() (length time.Duration) {
	p.steer(func(c Control) { length = time.Duration(c.stop.Load()) })
	return length
}

func (p *process) Takes(e Request) (takes bool) {
	p.steer(func(c Control) { takes = c.takes(e) })
	return takes
}

func (p *process) PoweredOff() (off bool) {
	p.steer(func(c Control) { off = c.off.Load() != 0 })
	return off
}

func (p *process) AwaitPowerOff(ctx context.Context) error {
	return p.await(ctx, func(c Control) (bool, error) { return c.off.Load() != 0, nil })
}

func (p *process) WarmUp() (length time.Duration) {
	p.steer(func(c Control) { length = time.Duration(c.warmUp.Load()) })
	return length
}

func (p *process) AwaitWarmUp(ctx context.Context) (at clock.Time, err error) {
	err = p.await(ctx, func(c Control) (bool, error) { at = c.WarmedAt(); return at != 0, nil })
	return at, err
}

// await asks done whenever the guest may have answered.
func (p *process) await(ctx context.Context, done func(Control) (bool, error)) error {
	for {
		news, answered, err := *p.news.Load(), false, os.ErrClosed
		p.steer(func(c Control) { answered, err = done(c) })
		switch {
		case p.Exited() && p.said != nil:
			return fmt.Errorf("%w: %w", ErrExited, p.said)
		case p.Exited():
			return ErrExited
		case answered || err != nil:
			return err
		}
		select {
		case <-news:
		case <-p.done:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// announce makes every call of await look again.
func (p *process) announce() { close(*p.news.Swap(new(make(chan struct{})))) }

// Close waits for a process that has been killed to end, so that its files go too.
func (p *process) Close() error {
	if p.closing.Swap(true) {
		return nil
	}
	if p.killed.Load() {
		<-p.done
	}
	err := errors.Join(p.pidfd.Close(), p.bell.Close())
	p.watcher.Wait()

	p.mu.Lock()
	p.lastCommand.Store(newControl(p.page, p.bell).command.Load())
	err = errors.Join(err, p.page.Close())
	p.page = nil
	p.mu.Unlock()
	p.announce()
	err = errors.Join(err, p.tracker.Close(), p.region.Close(), p.port.Close())
	if p.Exited() {
		err = errors.Join(err, folders.RemoveAll(p.dir))
	}
	return err
}
