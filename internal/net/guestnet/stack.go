package guestnet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"gvisor.dev/gvisor/pkg/buffer"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/link/channel"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
	"gvisor.dev/gvisor/pkg/tcpip/transport/icmp"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/tcpip/transport/udp"
	"gvisor.dev/gvisor/pkg/waiter"
)

const (
	// NIC is a Stack's one interface.
	NIC = 1

	// queued is how many packets a Stack holds for the guest. It drops any more.
	queued = 4096

	// A guest that has restarted itself answers a keep-alive, or a segment that is sent again, with a reset. One of them goes this often.
	probeEvery = 15 * time.Second

	// Both outlast the five minutes for which a session may be silent.
	probes, retries = 24, 64
)

// A Stack is gVisor's, for IPv4, with one interface whose packets its owner carries. It is safe for concurrent use.
type Stack struct {
	*stack.Stack
	Link *channel.Endpoint

	mu   sync.Mutex
	held map[stack.TransportEndpointID][]byte // see hold; nil for a SYN that is no longer wanted
}

// NewStack returns a stack with the address. Each of its TCP connections buffers so many bytes each way, and offers half of that as its window.
func NewStack(address netip.Addr, bufferSize int) (*Stack, error) {
	return newStack(address, bufferSize, tcpip.NewStdClock())
}

func newStack(address netip.Addr, bufferSize int, clock tcpip.Clock) (*Stack, error) {
	s := &Stack{held: map[stack.TransportEndpointID][]byte{}, Link: channel.New(queued, MTU, ""), Stack: stack.New(stack.Options{
		Clock:              clock,
		NetworkProtocols:   []stack.NetworkProtocolFactory{ipv4.NewProtocol},
		TransportProtocols: []stack.TransportProtocolFactory{tcp.NewProtocol, udp.NewProtocol, icmp.NewProtocol4},
	})}
	s.SetRouteTable([]tcpip.Route{{Destination: header.IPv4EmptySubnet, NIC: NIC}})
	option := func(o tcpip.SettableTransportProtocolOption) tcpip.Error {
		return s.SetTransportProtocolOption(tcp.ProtocolNumber, o)
	}
	for _, err := range []tcpip.Error{
		s.CreateNIC(NIC, s.Link),
		s.AddProtocolAddress(NIC, tcpip.ProtocolAddress{Protocol: ipv4.ProtocolNumber, AddressWithPrefix: Address(address).WithPrefix()}, stack.AddressProperties{}),
		option(new(tcpip.TCPSACKEnabled(true))),
		option(new(tcpip.TCPRecovery(0))), // RACK would take each pause of the guest for a loss
		option(new(tcpip.TCPMaxRTOOption(probeEvery))),
		option(new(tcpip.TCPMaxRetriesOption(retries))),
		option(&tcpip.TCPReceiveBufferSizeRangeOption{Min: tcp.MinBufferSize, Default: bufferSize, Max: bufferSize}),
		option(&tcpip.TCPSendBufferSizeRangeOption{Min: tcp.MinBufferSize, Default: bufferSize, Max: bufferSize}),
	} {
		if err != nil {
			s.Destroy()
			return nil, fmt.Errorf("set up a TCP/IP stack: %v", err)
		}
	}
	return s, nil
}

// Address converts an IPv4 address for gVisor.
func Address(a netip.Addr) tcpip.Address { return tcpip.AddrFrom4(a.As4()) }

// Addr undoes Address.
func Addr(a tcpip.Address) netip.Addr { return netip.AddrFrom4(a.As4()) }

// Put gives the stack a copy of a packet from the guest.
func (s *Stack) Put(packet []byte) {
	if !s.hold(packet) {
		s.inject(packet)
	}
}

func (s *Stack) inject(packet []byte) {
	p := stack.NewPacketBuffer(stack.PacketBufferOptions{Payload: buffer.MakeWithData(packet)})
	defer p.DecRef()
	s.Link.InjectInbound(ipv4.ProtocolNumber, p)
}

// Take returns the next packet for the guest, or nil if there is none.
func (s *Stack) Take() []byte { return flatten(s.Link.Read()) }

// Await is Take, but returns nil only once ctx has ended.
func (s *Stack) Await(ctx context.Context) []byte { return flatten(s.Link.ReadContext(ctx)) }

func flatten(p *stack.PacketBuffer) []byte {
	if p == nil {
		return nil
	}
	defer p.DecRef()
	content := p.ToBuffer()
	defer content.Release()
	return content.Flatten()
}

// Dial connects to a TCP port of the guest.
func (s *Stack) Dial(ctx context.Context, port uint16) (*Conn, error) {
	var events waiter.Queue
	endpoint, err := s.NewEndpoint(tcp.ProtocolNumber, ipv4.ProtocolNumber, &events)
	if err != nil {
		return nil, errors.New(err.String())
	}
	endpoint.SocketOptions().SetKeepAlive(true)
	_ = endpoint.SetSockOpt(new(tcpip.KeepaliveIdleOption(probeEvery))) // which every TCP endpoint takes
	_ = endpoint.SetSockOpt(new(tcpip.KeepaliveIntervalOption(probeEvery)))
	_ = endpoint.SetSockOptInt(tcpip.KeepaliveCountOption, probes)
	entry, settled := waiter.NewChannelEntry(waiter.WritableEvents)
	events.EventRegister(&entry)
	defer events.EventUnregister(&entry)
	err = endpoint.Connect(tcpip.FullAddress{NIC: NIC, Addr: Address(Guest), Port: port})
	if _, started := err.(*tcpip.ErrConnectStarted); started {
		select {
		case <-settled:
			err = endpoint.LastError()
		case <-ctx.Done():
			endpoint.Close()
			return nil, context.Cause(ctx)
		}
	}
	if err == nil {
		return NewConn(&events, endpoint), nil
	}
	endpoint.Close()
	switch err.(type) {
	case *tcpip.ErrConnectionRefused:
		return nil, syscall.ECONNREFUSED
	case *tcpip.ErrTimeout:
		return nil, syscall.ETIMEDOUT
	}
	return nil, errors.New(err.String())
}

// A Conn is a TCP connection of a Stack.
type Conn struct {
	*gonet.TCPConn
	endpoint tcpip.Endpoint
	events   *waiter.Queue
	ended    atomic.Bool // its own data
}

// NewConn takes over an endpoint that is connected.
func NewConn(events *waiter.Queue, endpoint tcpip.Endpoint) *Conn {
	return &Conn{TCPConn: gonet.NewTCPConn(events, endpoint), endpoint: endpoint, events: events}
}

// Read never takes a reset for the end of the data. gVisor reports a reset only once, which may be to a Write.
func (c *Conn) Read(p []byte) (int, error) {
	n, err := c.TCPConn.Read(p)
	if errors.Is(err, io.EOF) && tcp.EndpointState(c.endpoint.State()) == tcp.StateError {
		err = &net.OpError{Op: "read", Net: "tcp", Err: syscall.ECONNRESET}
	}
	return n, err
}

// CloseWrite ends this side's data.
func (c *Conn) CloseWrite() error {
	c.ended.Store(true)
	return c.TCPConn.CloseWrite()
}

// Flush waits until the other end has all that was written, or the connection has ended. Nothing may be written after it.
func (c *Conn) Flush() { c.flushUntil(nil) }

func (c *Conn) flushUntil(limit <-chan time.Time) {
	const pollEvery = 20 * time.Millisecond
	c.endpoint.SocketOptions().SetSendBufferSize(1, true) // so that it is writable only when it is empty, which gVisor does not tell otherwise
	for {
		switch tcp.EndpointState(c.endpoint.State()) {
		case tcp.StateFinWait1, tcp.StateClosing, tcp.StateLastAck:
		case tcp.StateEstablished, tcp.StateCloseWait:
			if !c.ended.Load() && c.endpoint.Readiness(waiter.WritableEvents) != 0 { // or its FIN has yet to be sent
				return
			}
		default:
			return
		}
		select {
		case <-limit:
			return
		case <-time.After(pollEvery):
		}
	}
}

// Watch returns a Relay's Lost, which works until stop is called. The end of peer means that the other end has gone without a word.
func (c *Conn) Watch(peer context.Context) (_ <-chan error, stop func()) {
	lost := make(chan error, 1)
	var once sync.Once
	look := func(waiter.EventMask) {
		switch state := tcp.EndpointState(c.endpoint.State()); {
		case state == tcp.StateError:
			once.Do(func() { lost <- syscall.ECONNRESET })
		case state == tcp.StateClose && !c.ended.Load(): // by a reset that followed the end of the data
			once.Do(func() { lost <- nil })
		}
	}
	entry := waiter.NewFunctionEntry(waiter.EventHUp|waiter.EventErr, look)
	c.events.EventRegister(&entry)
	look(0)
	forget := context.AfterFunc(peer, func() {
		if Unfinished(c.endpoint) {
			c.endpoint.Abort()
		}
		look(0)
		once.Do(func() { lost <- nil })
	})
	return lost, func() { forget(); c.events.EventUnregister(&entry) }
}

// Unfinished reports whether the other end of an endpoint has yet to end its data, as that of UDP never does.
func Unfinished(e tcpip.Endpoint) bool {
	conn, ok := e.(*tcp.Endpoint)
	return !ok || !slices.Contains([]tcp.EndpointState{tcp.StateCloseWait, tcp.StateLastAck, tcp.StateClosing, tcp.StateTimeWait, tcp.StateClose}, conn.EndpointState())
}

// Reset ends the connection so that the other end sees an error.
func (c *Conn) Reset() {
	c.endpoint.Abort()
	c.Close()
}
