package testbed

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

// addresses chooses where a node listens for other nodes and for clients.
func (c *Cluster) addresses(name cluster.Node) (address, api string, err error) {
	if c.network != nil {
		addr := c.network.Addr(name)
		return netip.AddrPortFrom(addr, config.DefaultPort).String(), netip.AddrPortFrom(addr, config.DefaultAPIPort).String(), nil
	}
	if address, err = c.ports.reserve(); err != nil {
		return "", "", err
	}
	api, err = c.ports.reserve()
	return address, api, err
}

// ports are TCP sockets that are bound on loopback and never listen. A daemon can
// listen on the same port, yet the kernel gives it to nobody else while the daemon is down.
type ports []int

// The TCP socket does not hold the UDP port, so both lie below those that the kernel hands to clients.
const firstPort, lastPort = 10240, 16383

// reserve returns an address that is free for both TCP and UDP.
func (p *ports) reserve() (address string, err error) {
	for _, i := range rand.Perm(lastPort - firstPort + 1) {
		if address, err = p.take(firstPort + i); !errors.Is(err, unix.EADDRINUSE) {
			break
		}
	}
	if err != nil {
		return "", fmt.Errorf("reserve a port: %w", err)
	}
	return address, nil
}

func (p *ports) take(port int) (string, error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return "", err
	}
	*p = append(*p, fd)
	if err := errors.Join(
		unix.Bind(fd, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: port}),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1),
	); err != nil {
		return "", err
	}
	address := fmt.Sprint("127.0.0.1:", port)
	udp, err := net.ListenPacket("udp", address)
	if err != nil {
		return "", err
	}
	return address, udp.Close()
}

func (p *ports) release() {
	for _, fd := range *p {
		unix.Close(fd)
	}
	*p = nil
}
