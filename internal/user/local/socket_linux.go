package local

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

func listenPrivately(ctx context.Context, path string) (net.Listener, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	// The file takes the mode that the socket has when it is bound, so it is never open to others.
	private := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
		var chmodErr error
		err := socket.Control(func(fd uintptr) { chmodErr = syscall.Fchmod(int(fd), 0o600) })
		return errors.Join(err, chmodErr)
	}}
	listener, err := private.Listen(ctx, "unix", path)
	if !errors.Is(err, syscall.EADDRINUSE) {
		return listener, err
	}
	// The lock keeps two commands that find the same dead socket from removing each other's new one.
	folder, failure := os.Open(filepath.Dir(path))
	if failure != nil {
		return nil, err
	}
	defer folder.Close()
	if !lockSoon(ctx, folder) || !isDeadSocket(ctx, path) || os.Remove(path) != nil {
		return nil, err
	}
	return private.Listen(ctx, "unix", path)
}

// lockSoon waits for other commands, which hold the lock for a moment, but not for a program that keeps it.
func lockSoon(ctx context.Context, folder *os.File) bool {
	for deadline := time.Now().Add(3 * time.Second); ; time.Sleep(5 * time.Millisecond) {
		err := syscall.Flock(int(folder.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		if !errors.Is(err, syscall.EWOULDBLOCK) || ctx.Err() != nil || time.Now().After(deadline) {
			return err == nil
		}
	}
}

// isDeadSocket reports whether the file is a socket whose process has gone. It asks for the wrong kind of connection, so a live one notices nothing.
func isDeadSocket(ctx context.Context, path string) bool {
	if info, err := os.Lstat(path); err != nil || info.Mode().Type() != os.ModeSocket {
		return false
	}
	conn, err := new(net.Dialer).DialContext(ctx, "unixgram", path)
	if err == nil {
		conn.Close()
	}
	return errors.Is(err, syscall.ECONNREFUSED)
}
