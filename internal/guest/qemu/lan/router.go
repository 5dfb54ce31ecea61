package lan

import (
	"context"
	"errors"
	"net"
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

// ErrUndecided makes a Router ignore a flow's first packet, which the guest will send again, where another error makes it refuse the flow.
var ErrUndecided = errors.New("the flow cannot be opened from here just now")

// A Router answers as every address outside the guest, and continues each flow on a stream for a guestnet.Relay. It opens no socket to the outside itself.
type Router struct {
	*guestnet.Stack
	open    func(guestnet.Flow) (net.Conn, error)
	wake    func()
	guest   context.Context // ends with Bereave
	bereave func()
	opening sync.Map                            // the TCP flows that have no endpoint yet
	room    [guestnet.Pools]*semaphore.Weighted // for flows
	putting sync.Mutex                          // see expiringFlow
	refused sync.Map                            // the IDs of UDP flows whose first datagram is being put again, for the stack to answer as unreachable
}

// newRouter returns a supervisor's own, whose flows its daemon continues.
func newRouter(cfg Config) (*Router, error) {
	return NewRouter(cfg.Wake, func(f guestnet.Flow) (net.Conn, error) {
		return ask(cfg.Daemon, guestnet.Request{Guest: cfg.Guest, UDP: f.UDP(), To: f.To()})
	})
}

// NewRouter calls wake when it has a packet for the guest, and open for each new flow, both from any goroutine.
func NewRouter(wake func(), open func(guestnet.Flow) (net.Conn, error)) (*Router, error) {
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
	r := &Router{Stack: s, open: open, wake: wake}
	r.guest, r.bereave = context.WithCancel(context.Background())
	for pool := range r.room {
		r.room[pool] = semaphore.NewWeighted(guestnet.MaxFlows)
	}
	s.SetTransportProtocolHandler(tcp.ProtocolNumber, tcp.NewForwarder(s.Stack, routerBuffer, guestnet.MaxFlows, r.forwardTCP).HandlePacket)
	s.SetTransportProtocolHandler(udp.ProtocolNumber, r.forwardUDP)
	s.Link.AddNotify(r)
	return r, nil
}

// WriteNotify is called by the stack when it has a packet for the guest.
func (r *Router) WriteNotify() { r.wake() }

// Route takes a packet from the guest. It drops multicasts and broadcasts, and pings for the outside, which the stack would answer itself.
func (r *Router) Route(ip header.IPv4) {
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

func flowOf(id stack.TransportEndpointID, protocol tcpip.TransportProtocolNumber) guestnet.Flow {
	return guestnet.Flow{Remote: id.LocalAddress.As4(), RemotePort: id.LocalPort, GuestPort: id.RemotePort, Protocol: uint8(protocol)}
}

// ask returns a stream to a daemon once that has granted the request, and io.EOF if it hangs up.
func ask(daemon string, q guestnet.Request) (net.Conn, error) {
	stream, err := socket.Dial(context.Background(), daemon)
	if err != nil {
		return nil, err
	}
	if _, err = stream.Write(guestnet.AppendChunk(nil, wire.Append(nil, q))); err == nil {
		_, err = guestnet.ReadChunk(stream, make([]byte, guestnet.ChunkHead))
	}
	if err != nil {
		stream.Close()
		return nil, err
	}
	return stream, nil
}

// forwardTCP answers the guest's SYN only once the far end has answered the daemon's. It has a goroutine of its own.
func (r *Router) forwardTCP(syn *tcp.ForwarderRequest) {
	room := r.room[guestnet.Request{}.Pool()]
	if !room.TryAcquire(1) {
		syn.Complete(true)
		return
	}
	defer room.Release(1)
	f := flowOf(syn.ID(), tcp.ProtocolNumber)
	r.opening.Store(f, nil)
	stream, failure := r.open(f)
	if failure != nil {
		r.opening.Delete(f)
		syn.Complete(!errors.Is(failure, ErrUndecided))
		return
	}
	var events waiter.Queue
	endpoint, err := syn.CreateEndpoint(&events)
	r.opening.Delete(f)
	if syn.Complete(err != nil); err != nil {
		stream.Close()
		return
	}
	endpoint.SocketOptions().SetKeepAlive(true)
	_ = endpoint.SetSockOpt(new(tcpip.KeepaliveIdleOption(keepAlive))) // which every TCP endpoint takes
	conn := guestnet.NewConn(&events, endpoint)
	lost, stop := conn.Watch(r.guest)
	defer stop()
	guestnet.Relay{Socket: conn, Stream: stream, Abort: conn.Reset, Lost: lost}.Run()
}

// forwardUDP takes the first datagram of a flow. The stack answers one that it does not take with an ICMP error.
func (r *Router) forwardUDP(id stack.TransportEndpointID, first *stack.PacketBuffer) (taken bool) {
	f := flowOf(id, udp.ProtocolNumber)
	q := guestnet.Request{UDP: true, To: f.To()}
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
		stream, failure := r.open(f)
		if failure == nil {
			socket := expiringFlow{conn, &r.putting, func() bool { return endpoint.Readiness(waiter.ReadableEvents) != 0 }}
			guestnet.Relay{Request: q, Socket: socket, Stream: stream, Abort: func() { conn.Close() }}.Run()
			return
		}
		if conn.Close(); errors.Is(failure, ErrUndecided) {
			return
		}
		r.refused.Store(id, nil)
		defer r.refused.Delete(id)
		r.Put(again.Flatten())
	}()
	return true
}

// Flows returns those that the guest may believe to be open.
func (r *Router) Flows() map[guestnet.Flow]bool {
	flows := map[guestnet.Flow]bool{}
	for f := range r.opening.Range { // first, since they go from there to the stack
		flows[f.(guestnet.Flow)] = true
	}
	for _, e := range r.RegisteredEndpoints() {
		if conn, ok := e.(*tcp.Endpoint); !ok || conn.EndpointState() != tcp.StateTimeWait {
			flows[flowAt(e)] = true
		}
	}
	return flows
}

// Bereave is for a guest that has gone for good. The connections on which it had ended its data still pass that on, and the rest are returned.
func (r *Router) Bereave() (unfinished []guestnet.Flow) {
	for _, e := range r.RegisteredEndpoints() {
		if guestnet.Unfinished(e.(tcpip.Endpoint)) {
			unfinished = append(unfinished, flowAt(e))
		}
	}
	r.bereave()
	return unfinished
}

func flowAt(e stack.TransportEndpoint) guestnet.Flow {
	info := e.(tcpip.Endpoint).Info().(*stack.TransportEndpointInfo)
	return flowOf(info.ID, info.TransProto)
}
