// Package socket listens on and dials unix sockets whose paths may be longer than the
// 108 bytes that a socket address holds. Only the last element must be short.
package socket

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sys/unix"
)

// Listen creates a stream socket at path, for this user alone. Closing the listener leaves the file there.
func Listen(path string) (listener *net.UnixListener, err error) {
	err = withShortPath(path, func(short string) error {
		if listener, err = net.ListenUnix("unix", &net.UnixAddr{Net: "unix", Name: short}); err == nil {
			listener.SetUnlinkOnClose(false)
			if err = os.Chmod(short, 0o600); err != nil {
				listener.Close()
			}
		}
		return err
	})
	return listener, err
}

// Dial connects to the stream socket at path.
func Dial(ctx context.Context, path string) (conn *net.UnixConn, err error) {
	err = withShortPath(path, func(short string) error {
		conn, err = new(net.Dialer).DialUnix(ctx, "unix", nil, &net.UnixAddr{Net: "unix", Name: short})
		return err
	})
	return conn, err
}

// Owner returns the process that listens at path, which must be this user's.
func Owner(ctx context.Context, path string) (*os.Process, error) {
	conn, err := Dial(ctx, path)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	var peer *unix.Ucred
	failed := raw.Control(func(fd uintptr) { peer, err = unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED) })
	if err := errors.Join(failed, err); err != nil {
		return nil, err
	}
	if peer.Pid == 0 {
		return nil, fmt.Errorf("socket %s belongs to a process in another PID namespace", path)
	}
	if int(peer.Uid) != os.Getuid() {
		return nil, fmt.Errorf("socket %s belongs to a process of user %d, and this is user %d", path, peer.Uid, os.Getuid())
	}
	return os.FindProcess(int(peer.Pid))
}

// withShortPath names path through a descriptor of its folder.
func withShortPath(path string, use func(short string) error) error {
	dir, err := os.OpenFile(filepath.Dir(path), unix.O_PATH|unix.O_DIRECTORY, 0)
	if err == nil {
		defer dir.Close()
		err = use(fmt.Sprintf("/proc/self/fd/%d/%s", dir.Fd(), filepath.Base(path)))
	}
	if err != nil {
		return fmt.Errorf("socket %s: %w", path, err)
	}
	return nil
}

// A Pin leads to a listening socket even after its file has been removed.
type Pin struct{ file *os.File }

// NewPin pins the socket at path, for as long as the result is in use.
func NewPin(path string) (Pin, error) {
	file, err := os.OpenFile(path, unix.O_PATH, 0)
	return Pin{file}, err
}

// Dial connects to the socket.
func (p Pin) Dial() (*net.UnixConn, error) {
	defer runtime.KeepAlive(p.file)
	return net.DialUnix("unix", nil, &net.UnixAddr{Net: "unix", Name: fmt.Sprint("/proc/self/fd/", p.file.Fd())})
}
