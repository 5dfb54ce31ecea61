package testbed

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A syncBrake delays the syncs of the processes that it starts. The kernel stops each
// in a seccomp filter until the brake lets it go on, so the program needs no hook.
type syncBrake struct {
	mu    sync.Mutex
	delay time.Duration
	held  map[uint64]*time.Timer // by call
}

// set changes the delay, and lets go of the syncs that are held.
func (b *syncBrake) set(delay time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.delay = delay
	for _, timer := range b.held {
		if timer.Stop() {
			timer.Reset(0)
		}
	}
}

func (b *syncBrake) hold(call uint64, release func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.held[call] = time.AfterFunc(b.delay, func() {
		release()
		b.mu.Lock()
		defer b.mu.Unlock()
		delete(b.held, call)
	})
}

// The kernel's struct seccomp_notif and struct seccomp_notif_resp.
type (
	seccompCall struct {
		id uint64
		_  [72]byte
	}
	seccompAnswer struct {
		id    uint64
		_     [12]byte
		flags uint32
	}
)

// start calls start on a thread that has the filter, which any process that it starts inherits.
func (b *syncBrake) start(start func() error) error {
	started := make(chan error)
	go func() {
		runtime.LockOSThread() // for good, so that the thread ends with the goroutine
		listener, err := filterSyncs()
		if err != nil {
			started <- fmt.Errorf("install a seccomp filter: %w", err)
			return
		}
		go b.serve(listener)
		started <- start()
	}()
	return <-started
}

func filterSyncs() (*os.File, error) {
	const load, equal, answer = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, unix.BPF_RET | unix.BPF_K
	filter := []unix.SockFilter{
		{Code: load}, // the call's number
		{Code: equal, K: unix.SYS_FSYNC, Jt: 2},
		{Code: equal, K: unix.SYS_FDATASYNC, Jt: 1},
		{Code: answer, K: unix.SECCOMP_RET_ALLOW},
		{Code: answer, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return nil, err
	}
	// Like a real sync, the wait ends for no signal but a fatal one.
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV | unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	fd, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return nil, errno
	}
	if err := unix.SetNonblock(int(fd), true); err != nil {
		return nil, errors.Join(err, unix.Close(int(fd)))
	}
	return os.NewFile(fd, "seccomp"), nil
}

// serve answers until the last process that has the filter has ended.
func (b *syncBrake) serve(listener *os.File) {
	defer listener.Close()
	conn, _ := listener.SyscallConn() // fails only for a nil file
	_ = conn.Read(func(fd uintptr) (done bool) {
		for {
			ready := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}
			if _, err := unix.Poll(ready, 0); err != nil {
				continue
			}
			if ready[0].Revents&unix.POLLIN == 0 {
				return ready[0].Revents != 0
			}
			var call seccompCall
			if _, _, errno := unix.Syscall(unix.SYS_IOCTL, fd, unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&call))); errno != 0 {
				continue // the caller was interrupted, and will call again
			}
			b.hold(call.id, func() {
				answer := &seccompAnswer{id: call.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
				_ = conn.Control(func(fd uintptr) { // fails if the caller has been killed
					_, _, _ = unix.Syscall(unix.SYS_IOCTL, fd, unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(answer)))
				})
			})
		}
	})
}
