package guestnet

import (
	"errors"
	"net"

	"github.com/driftdesk/driftdesk/internal/net/hangup"
)

// socketBuffer bounds what the kernel sends or takes without asking the schedule or the lease.
const socketBuffer = 256 << 10

// Outside readies a kernel's socket to be a Relay's.
func Outside(socket net.Conn) net.Conn {
	if tcp, ok := socket.(*net.TCPConn); ok {
		// These fail only for a socket that is closed.
		_, _, _ = tcp.SetLinger(0), tcp.SetReadBuffer(socketBuffer), tcp.SetWriteBuffer(socketBuffer)
		return tcpSocket{&hangup.TCP{TCPConn: tcp}}
	}
	return followTFTP(socket)
}

// Abort closes such a socket so that its peer sees an error and is sent nothing more.
func Abort(socket net.Conn) {
	if tcp, ok := socket.(tcpSocket); ok {
		socket = tcp.TCPConn
	}
	socket.Close()
}

// A tcpSocket is reset unless it is closed by this Close, so also when its process crashes.
type tcpSocket struct{ *hangup.TCP }

func (s tcpSocket) Close() error { return errors.Join(s.SetLinger(-1), s.TCPConn.Close()) }
