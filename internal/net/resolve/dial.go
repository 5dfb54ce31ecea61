package resolve

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/parallel"
)

// nextAfter is how long one of a name's addresses has to take a connection before the next is tried as well, as in RFC 8305.
const nextAfter = 150 * time.Millisecond

// Dial is a net.Dialer's DialContext for "tcp" and "udp". It uses whichever of a name's addresses answers.
func (r *Resolver) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	return r.DialWith(ctx, new(net.Dialer), network, address)
}

// DialWith is Dial with a dialer's options.
func (r *Resolver) DialWith(ctx context.Context, dialer *net.Dialer, network, address string) (net.Conn, error) {
	all, err := r.Addresses(ctx, address)
	host := hostName(address)
	switch {
	case err != nil:
		return nil, err
	case network == "udp" && len(all) > 1:
		socket, err := net.ListenUDP(network, nil)
		if err != nil {
			return nil, err
		}
		return &undecided{UDPConn: socket, all: all}, nil
	case network == "udp" || host == "":
		return dialer.DialContext(ctx, network, all[0].String())
	}
	race := parallel.Race[netip.AddrPort, net.Conn]{
		Stagger: nextAfter,
		Try: func(ctx context.Context, to netip.AddrPort, _ func()) (net.Conn, error) {
			return dialer.DialContext(ctx, network, to.String())
		},
		Discard: func(spare net.Conn) { spare.Close() },
	}
	conn, err := race.Run(ctx, all)
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil {
		r.name(host).worked = conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
	} else if !errors.Is(ctx.Err(), context.Canceled) {
		r.refresh(host, retryEvery) // the host may have moved
	}
	return conn, err
}

// An undecided is a UDP socket to a name with several addresses. UDP has no handshake by which to choose one,
// so it writes to them all until one has answered, and from then on talks only to that one.
type undecided struct {
	*net.UDPConn
	all    []netip.AddrPort
	chosen atomic.Pointer[netip.AddrPort]
}

func (u *undecided) peers() []netip.AddrPort {
	if chosen := u.chosen.Load(); chosen != nil {
		return []netip.AddrPort{*chosen}
	}
	return u.all
}

func (u *undecided) RemoteAddr() net.Addr { return net.UDPAddrFromAddrPort(u.peers()[0]) }

func (u *undecided) Write(packet []byte) (int, error) {
	if err := WriteToAll(u.UDPConn, packet, u.peers()); err != nil {
		return 0, err
	}
	return len(packet), nil
}

func (u *undecided) Read(buffer []byte) (int, error) {
	for {
		n, from, err := u.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return 0, err
		}
		if from = netip.AddrPortFrom(from.Addr().Unmap(), from.Port()); slices.Contains(u.peers(), from) {
			u.chosen.Store(&from)
			return n, nil
		}
	}
}

// WriteToAll sends a packet to each address. It fails only if it can send to none, since a machine may lack a route for a whole family.
func WriteToAll(socket *net.UDPConn, packet []byte, addresses []netip.AddrPort) error {
	var errs []error
	for _, to := range addresses {
		if _, err := socket.WriteToUDPAddrPort(packet, to); err != nil {
			errs = append(errs, err)
		}
	}
	if len(errs) < len(addresses) {
		return nil
	}
	return errors.Join(errs...)
}

// Local returns the address on which to listen for a HOST:PORT. Like net.Listen, it prefers a name's IPv4 address.
func (r *Resolver) Local(ctx context.Context, address string) (string, error) {
	if hostName(address) == "" {
		return address, nil
	}
	all, err := r.Addresses(ctx, address)
	if err != nil {
		return "", err
	}
	return all[max(slices.IndexFunc(all, func(a netip.AddrPort) bool { return a.Addr().Is4() }), 0)].String(), nil
}
