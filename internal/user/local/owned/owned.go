// Package owned keeps other users from a loopback port on Windows and macOS, by asking which process has each connection's other end.
// A client that has closed by then cannot be told from a stranger, and is refused.
package owned

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"

	sockets "github.com/shirou/gopsutil/v4/net"
	"github.com/shirou/gopsutil/v4/process"
)

var errUnknown = errors.New("its program has closed it, or is another user's")

type listener struct {
	net.Listener
	ctx     context.Context
	user    string
	refused func(error)
}

// Listen takes a loopback address. Accept calls refused with the reason for each connection that it turns away.
func Listen(ctx context.Context, address string, refused func(error)) (net.Listener, error) {
	user, err := userOf(ctx, int32(os.Getpid()))
	if err != nil {
		return nil, fmt.Errorf("ask whose this process is: %w", err)
	}
	plain, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return &listener{plain, context.WithoutCancel(ctx), user, refused}, nil
}

func (l *listener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		caller, err := callerOf(l.ctx, conn)
		if err == nil && caller == l.user {
			return conn, nil
		} else if err == nil {
			err = fmt.Errorf("it is from %s", caller)
		}
		_ = conn.(*net.TCPConn).SetLinger(0) // or it has gone
		conn.Close()
		l.refused(fmt.Errorf("refused a connection, since %v is open only to you: %w", l.Addr(), err))
	}
}

func callerOf(ctx context.Context, conn net.Conn) (user string, _ error) {
	all, err := sockets.ConnectionsWithContext(ctx, "tcp")
	if err != nil {
		return "", err
	}
	for _, s := range all {
		if s.Pid > 0 && same(s.Laddr, conn.RemoteAddr()) && same(s.Raddr, conn.LocalAddr()) {
			return userOf(ctx, s.Pid)
		}
	}
	return "", errUnknown
}

func same(listed sockets.Addr, address net.Addr) bool {
	ip, err := netip.ParseAddr(listed.IP)
	own := address.(*net.TCPAddr).AddrPort()
	return err == nil && ip.Unmap() == own.Addr().Unmap() && listed.Port == uint32(own.Port())
}

func userOf(ctx context.Context, pid int32) (string, error) {
	return (&process.Process{Pid: pid}).UsernameWithContext(ctx)
}
