package socket

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"
)

// lookEvery is well within a freeze, so that a guest which arrives just after its socket has gone hardly waits.
const lookEvery = 100 * time.Millisecond

type kept struct {
	remake func() (*net.UnixListener, error)
	path   string

	mu       sync.Mutex // guards the rest
	listener *net.UnixListener
	closed   bool
}

// Keep is Listen for a socket that replaces any file at path, and that is made again if it is removed. One goroutine may call Accept.
func Keep(path string) (net.Listener, error) {
	_ = os.Remove(path) // left by a process that crashed
	listener, err := Listen(path)
	if err != nil {
		return nil, err
	}
	return KeepBy(listener, path, func() (*net.UnixListener, error) {
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			return nil, err
		}
		return Listen(path)
	}), nil
}

// KeepBy is Keep for a listener that is open already, and that remake replaces.
func KeepBy(listener *net.UnixListener, path string, remake func() (*net.UnixListener, error)) net.Listener {
	return &kept{path: path, listener: listener, remake: remake}
}

func (k *kept) Accept() (net.Conn, error) {
	for {
		listener := k.renew()
		_ = listener.SetDeadline(time.Now().Add(lookEvery)) // fails only once it is closed
		if conn, err := listener.Accept(); !errors.Is(err, os.ErrDeadlineExceeded) {
			return conn, err
		}
	}
}

func (k *kept) renew() *net.UnixListener {
	k.mu.Lock()
	defer k.mu.Unlock()
	if _, err := os.Lstat(k.path); errors.Is(err, os.ErrNotExist) && !k.closed {
		if fresh, err := k.remake(); err == nil { // or else at the next look
			k.listener.Close()
			k.listener = fresh
		}
	}
	return k.listener
}

func (k *kept) Close() error {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.closed = true
	return k.listener.Close()
}

func (k *kept) Addr() net.Addr { return &net.UnixAddr{Net: "unix", Name: k.path} }
