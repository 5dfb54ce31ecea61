package lan

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/tcpip/transport/udp"
	"gvisor.dev/gvisor/pkg/waiter"

	"github.com/driftdesk/driftdesk/internal/base/wire"
	"github.com/driftdesk/driftdesk/internal/guest/socket"
	"github.com/driftdesk/driftdesk/internal/net/guestnet"
)

const (
	// routerBuffer is ample for a path that has no delay.
	routerBuffer = 128 << 10

	// keepAlive is the silence after which the guest is asked whether it still has a connection. One that has restarted itself has none,
	// nor one that closed it a while ago.
	keepAlive = time.Minute
)

// A router answers as every address outside the guest, and has the daemon continue each connection. It opens no socket to the outside itself.
type router struct {
	*guestnet.Stack
	cfg     Config
	room    [guestnet.Pools]*semaphore.Weighted // for flows
	putting sync.Mutex                          // see expiringFlow
	refused sync.Map                            // the IDs of UDP flows whose first datagram is being put again, for the stack to answer as unreachable
}

func newRouter(cfg Config) (*router, error) {
	s, err := guestnet.NewStack(guestnet.Router, routerBuffer)
	if err != nil {
		return nil, err
	}
	if s.SetPromiscuousMode(guestnet.NIC, true) != nil || s.SetSpoofing(guestnet.NIC, true) != nil {
		return nil, errors.New("the router's stack has no interface")
	}
	// In TIME_WAIT a stack with no listener ignores a new SYN from the same port. The card never delays a frame, so none is needed.
	if err := s.SetTransportProtocolOption(tcp.ProtocolNumber, new(tcpip.TCPTimeWaitTimeoutOption(0))); err != nil {
		return nil, errors.New(err.String())
	}
	r := &router{Stack: s, cfg: cfg}
	for pool := range r.room {
		r.room[pool] = semaphore.NewWeighted(guestnet.MaxFlows)
	}
	s.SetTransportProtocolHandler(tcp.ProtocolNumber, tcp.NewForwarder(s.Stack, routerBuffer, guestnet.MaxFlows, r.forwardTCP).HandlePacket)
	s.SetTransportProtocolHandler(udp.ProtocolNumber, r.forwardUDP)
	s.Link.AddNotify(r)
	return r, nil
}

// WriteNotify is called by the stack when it has a packet for the guest.
func (r *router) WriteNotify() { r.cfg.Wake() }

// put drops multicasts and broadcasts, and pings for the outside, which the stack would answer itself.
func (r *router) put(ip header.IPv4) {
	to := guestnet.Addr(ip.DestinationAddress())
	if to.IsMulticast() || ip.DestinationAddress() == header.IPv4Broadcast || ip.TransportProtocol() == header.ICMPv4ProtocolNumber && to != guestnet.Router {
		return
	}
	if ip.TransportProtocol() == header.UDPProtocolNumber {
		r.putting.Lock()
		defer r.putting.Unlock()
	}
	r.Put(ip)
}

func (r *router) request(id stack.TransportEndpointID, udp bool) guestnet.Request {
	return guestnet.Request{Guest: r.cfg.Guest, UDP: udp, To: netip.AddrPortFrom(guestnet.Addr(id.LocalAddress), id.LocalPort)}
}

// ask returns a stream to the daemon once that has connected, or nil.
func (r *router) ask(q guestnet.Request) net.Conn {
	stream, err := socket.Dial(context.Background(), r.cfg.Daemon)
	if err != nil {
		return nil
	}
	if _, err = stream.Write(guestnet.AppendChunk(nil, wire.Append(nil, q))); err == nil {
		_, err = guestnet.ReadChunk(stream, make([]byte, guestnet.ChunkHead))
	}
	if err != nil {
		stream.Close()
		return nil
	}
	return stream
}

// forwardTCP answers the guest's SYN only once the far end has answered the daemon's. It has a goroutine of its own.
func (r *router) forwardTCP(syn *tcp.ForwarderRequest) {
	q := r.request(syn.ID(), false)
	var stream net.Conn
	if room := r.room[q.Pool()]; room.TryAcquire(1) {
		defer room.Release(1)
		stream = r.ask(q)
	}
	if stream == nil {
		syn.Complete(true)
		return
	}
	var events waiter.Queue
	endpoint, err := syn.CreateEndpoint(&events)
	if syn.Complete(err != nil); err != nil {
		stream.Close()
		return
	}
	endpoint.SocketOptions().SetKeepAlive(true)
	_ = endpoint.SetSockOpt(new(tcpip.KeepaliveIdleOption(keepAlive))) // which every TCP endpoint takes
	conn := guestnet.NewConn(&events, endpoint)
	lost, stop := conn.Watch()
	defer stop()
	guestnet.Relay{Request: q, Socket: conn, Stream: stream, Abort: conn.Reset, Lost: lost}.Run()
}

// forwardUDP takes the first datagram of a flow. The stack answers one that it does not take with an ICMP error.
func (r *router) forwardUDP(id stack.TransportEndpointID, first *stack.PacketBuffer) (taken bool) {
	q := r.request(id, true)
	room := r.room[q.Pool()]
	if _, refused := r.refused.LoadAndDelete(id); refused || !room.TryAcquire(1) {
		return false
	}
	var events waiter.Queue
	again := first.ToBuffer()
	endpoint, err := udp.NewForwarderRequest(r.Stack.Stack, id, first).CreateEndpoint(&events)
	go func() {
		defer room.Release(1)
		defer again.Release()
		if err != nil {
			return
		}
		conn := gonet.NewUDPConn(&events, endpoint)
		if stream := r.ask(q); stream != nil {
			socket := expiringFlow{conn, &r.putting, func() bool { return endpoint.Readiness(waiter.ReadableEvents) != 0 }}
			guestnet.Relay{Request: q, Socket: socket, Stream: stream, Abort: func() { conn.Close() }}.Run()
			return
		}
		conn.Close()
		r.refused.Store(id, nil)
		defer r.refused.Delete(id)
		r.Put(again.Flatten())
	}()
	return true
}

// flows returns the TCP connections that the guest may believe to be open.
func (r *router) flows() (flows []flow) {
	for _, e := range r.RegisteredEndpoints() {
		if e, ok := e.(*tcp.Endpoint); ok && e.EndpointState() != tcp.StateTimeWait {
			id := e.Info().(*stack.TransportEndpointInfo).ID
			flows = append(flows, flow{id.LocalAddress.As4(), id.LocalPort, id.RemotePort})
		}
	}
	return flows
}
