package wan

import (
	"context"
	"errors"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/net/udp"
)

// udpBufferBytes holds a third of a second at 100 Mbit/s.
const udpBufferBytes = 4 << 20

// keepAlive makes a live peer heard every second, which Conn.watch relies on.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: int(maxSilence / time.Second)}

func bind(address string) (*net.TCPListener, *net.UDPConn, error) {
	config := net.ListenConfig{KeepAliveConfig: keepAlive}
	config.SetMultipathTCP(false) // its sockets lack options that Conn needs
	tcp, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, nil, err
	}
	packets, err := config.ListenPacket(context.Background(), "udp", tcp.Addr().String())
	if err != nil {
		return nil, nil, errors.Join(err, tcp.Close())
	}
	socket := packets.(*net.UDPConn)
	if err := udp.ReportLocal(socket); err != nil {
		return nil, nil, errors.Join(err, tcp.Close(), socket.Close())
	}
	return tcp.(*net.TCPListener), socket, nil
}

// bindAny takes any port of a host. The kernel chooses it for TCP, and so may choose one that is in use for UDP.
func bindAny(host string) (tcp *net.TCPListener, udp *net.UDPConn, err error) {
	for range 20 {
		if tcp, udp, err = bind(net.JoinHostPort(host, "0")); !errors.Is(err, syscall.EADDRINUSE) {
			break
		}
	}
	return tcp, udp, err
}

// A Lack is something that the kernel will not give. The node can run without it, badly.
type Lack struct{ Name, Harm, Remedy string }

// The names of what the kernel may lack.
const (
	LackBBR     = "bbr"
	LackBuffers = "buffers"
)

// Lacks tries the kernel with sockets of its own.
func Lacks() ([]Lack, error) {
	tcp, udp, err := bindAny("127.0.0.1")
	if err != nil {
		return nil, err
	}
	return tune(tcp, udp), errors.Join(tcp.Close(), udp.Close())
}

// tune enlarges the UDP buffers, and tries BBR.
func tune(tcp *net.TCPListener, udp *net.UDPConn) (lacks []Lack) {
	if control(tcp, useBBR) != nil {
		lacks = append(lacks, Lack{LackBBR, "TCP BBR is not available, so on a link with 1% loss moves will be about 60 times slower",
			"modprobe tcp_bbr, and add bbr to the sysctl net.ipv4.tcp_allowed_congestion_control"})
	}
	var granted int
	err := errors.Join(udp.SetReadBuffer(udpBufferBytes), udp.SetWriteBuffer(udpBufferBytes), control(udp, func(fd int) (err error) {
		granted, err = unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF)
		return err
	}))
	if err != nil || granted < udpBufferBytes {
		lacks = append(lacks, Lack{LackBuffers, "the UDP receive buffer is small, so a busy node may lose a move's last round",
			"set the sysctls net.core.rmem_max and net.core.wmem_max to 4194304"})
	}
	return lacks
}

func useBBR(fd int) error {
	return unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
}

// Inside a site, a lost segment is sent again after lanRetransmit and not Linux's 200 ms, which two losses in a row make longer than
// a desktop may wait for its disk. Its acknowledgement must be sent well before that.
const lanRetransmit, lanDelayedAck = 20 * time.Millisecond, 10 * time.Millisecond

// shortenTimeouts is for a connection to another node of the site. Linux before 6.15 refuses, which costs only time on a lossy port.
func shortenTimeouts(tcp *net.TCPConn) {
	const delayedAckMax = 46 // TCP_DELACK_MAX_US
	_ = control(tcp, func(fd int) error {
		return errors.Join(
			unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(lanRetransmit.Microseconds())),
			unix.SetsockoptInt(fd, unix.IPPROTO_TCP, delayedAckMax, int(lanDelayedAck.Microseconds())))
	})
}

// control calls f with a socket's descriptor.
func control(socket syscall.Conn, f func(fd int) error) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	return controlRaw(raw, f)
}

func controlRaw(raw syscall.RawConn, f func(fd int) error) error {
	var failed error
	if err := raw.Control(func(fd uintptr) { failed = f(int(fd)) }); err != nil {
		return err
	}
	return failed
}

// connect opens a TCP connection. The kernel waits a second or more to repeat a lost SYN, so connect
// starts another attempt after each interval. The first to succeed or fail decides, and ctx must end in time.
func (t *Transport) connect(ctx context.Context, address string, narrow bool, interval time.Duration) (*net.TCPConn, error) {
	type result struct {
		conn net.Conn
		err  error
	}
	dialer := net.Dialer{KeepAliveConfig: keepAlive}
	if narrow {
		dialer.Control = shortenSegments
	}
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, decided := make(chan result), make(chan struct{})
	defer close(decided)
	for {
		attempts.Go(func() {
			conn, err := t.names.DialWith(ctx, new(dialer), "tcp", address)
			select {
			case results <- result{conn, err}:
			case <-decided:
				if err == nil {
					conn.Close()
				}
			}
		})
		select {
		case r := <-results:
			conn, _ := r.conn.(*net.TCPConn)
			return conn, r.err
		case <-time.After(interval):
		}
	}
}
