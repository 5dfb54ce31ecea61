// Package lan is all that lies behind a virtual machine's network card: its users' clients, and a router.
//
// Clients' packets pass through untouched, and those that wait are in the guest's memory, so their connections survive a move.
// The packets of each outward flow go to its holder, at the node where it was opened, and which that is lies in the guest's memory too.
// The LAN's own router serves the subnet's addresses, and resets any connection that nobody has.
package lan

import (
	"bytes"
	"net"
	"time"
	"unsafe"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/net/guestnet"
)

const (
	// maxTurn is how many frames one call of Step takes from the guest, so that a flood of them cannot put off a pause.
	maxTurn = 512

	// maxWaiting is how many of the router's frames wait for the card. It holds a probe for each flow.
	maxWaiting = 2 * maxFlows

	// settleWithin is how long a pause waits for QEMU to take the frames that it has been sent.
	settleWithin = 10 * time.Millisecond
)

// routerMAC is that of every address but the guest's.
const routerMAC = tcpip.LinkAddress("\x52\x55\x0a\x00\x02\x02")

// State is the part of a LAN that moves with the guest. It holds no pointer, and all zeros is a new one.
type State struct {
	clients [maxClients]client
	joined  uint64 // clients, ever
	table   flowTable
	mac     [header.EthernetAddressSize]byte // from which the guest last spoke; zero until it has
	_       [3*page.Size - maxClients*clientSize - 8 - flowTableSize - header.EthernetAddressSize]byte

	queues [maxClients][queueSize]byte

	positions [maxFlows]position // of the flows in the table

	held heldState
	_    [page.Size - unsafe.Sizeof(heldState{})%page.Size]byte

	spares [sparesSize]byte
}

// Config describes a LAN.
type Config struct {
	State    *State
	MAC      net.HardwareAddr // the card's own, which the guest may change
	Hostname string
	Search   []string     // domains, for short names
	Guest    string       // the ID by which its daemon knows it
	Daemon   string       // the socket at which that takes outward connections
	Node     cluster.Node // where it runs; with none it has no holders, and its flows end with a move

	// Wake is called, from any goroutine, when Step has work.
	Wake func()

	// Withhold, unless it is nil, may take a frame that has come from the guest. It can call pass later, as if that were a method of the LAN.
	Withhold func(frame []byte, pass func([]byte)) bool
}

// A LAN changes its State, and sends anything, only inside its methods. They are for one goroutine at a time.
type LAN struct {
	cfg     Config
	Card    *Card
	router  *Router
	held    held
	outward outward
	knocks  knocks
	inward  map[flow]position
	spares  [maxClients]map[flow][]byte // see enqueue
	waiting [][]byte                    // frames for the card
	frame   []byte
}

// New returns a LAN that lasts as long as its process.
func New(cfg Config) (*LAN, error) {
	card, err := newCard(cfg.Wake)
	if err != nil {
		return nil, err
	}
	r, err := newRouter(cfg)
	return &LAN{cfg: cfg, Card: card, router: r, outward: outward{positions: map[flow]position{}, left: map[flow]position{}}, inward: map[flow]position{}}, err
}

// Arrive is called before the guest first runs here. It tells the guest's holders, and resets the outward connections that have none.
func (l *LAN) Arrive() {
	l.outward.left = l.cfg.State.flows()
	l.adoptInward()
	l.adoptHeld()
	l.adoptSpares()
	l.probe(time.Now())
}

// Step passes on what the guest has sent, and what the router has for it. It reports whether it has left some for the next.
func (l *LAN) Step() (more bool) {
	l.hearHolders()
	more = l.listen(maxTurn)
	l.tellHolders(clock.Now())
	l.probe(time.Now())
	l.followKnocks(time.Now())
	return l.flush() || more
}

// Settle is called just before the guest stops. It notes the outward connections, and lets QEMU take what is on its way, which a move would lose.
func (l *LAN) Settle() {
	l.note(map[flow]position{}) // first, since one that ends meanwhile may not have been heard of
	for began := time.Now(); (l.flush() || l.Card.unread()) && time.Since(began) < settleWithin; {
		time.Sleep(100 * time.Microsecond)
	}
}

// Drain takes the last frames of a guest that has stopped.
func (l *LAN) Drain() {
	for l.listen(maxTurn) {
		continue
	}
	l.note(l.cfg.State.flows()) // with any that it has made since Settle
	l.tellHolders(clock.Now())
	l.noteHeld()
	l.noteSpares()
}

func (l *LAN) listen(most int) (more bool) {
	for range most {
		frame, ok := l.Card.read()
		if !ok {
			return false
		}
		l.knocks.first, l.knocks.spoken, l.knocks.typed = time.Time{}, true, false
		if l.cfg.Withhold == nil || !l.cfg.Withhold(frame, l.switchFrame) {
			l.switchFrame(frame)
		}
	}
	return true
}

// switchFrame acts on a frame from the guest, which may hold anything.
func (l *LAN) switchFrame(frame []byte) {
	if len(frame) < header.EthernetMinimumSize {
		return
	}
	from := header.Ethernet(frame).SourceAddress()
	switch payload := frame[header.EthernetMinimumSize:]; header.Ethernet(frame).Type() {
	case header.ARPProtocolNumber:
		if message := header.ARP(payload); message.IsValid() && [4]byte(message.ProtocolAddressSender()) == guestnet.Guest.As4() {
			l.learn(from)
		}
		l.post(header.ARPProtocolNumber, answerARP(payload))
	case header.IPv4ProtocolNumber:
		if ip := header.IPv4(payload); ip.IsValid(len(ip)) && ip.TotalLength() <= guestnet.MTU {
			l.route(from, ip[:ip.TotalLength()]) // without the frame's padding
		}
	}
}

func (l *LAN) route(from tcpip.LinkAddress, ip header.IPv4) {
	if request, ok := dhcpRequest(ip); ok {
		l.learn(from)
		l.post(header.IPv4ProtocolNumber, answerDHCP(request, l.cfg.Hostname, l.cfg.Search))
	} else if guestnet.Addr(ip.SourceAddress()) == guestnet.Guest {
		if l.learn(from); !l.enqueue(ip) {
			if l.track(ip); !l.hold(ip) {
				l.router.Route(ip)
			}
		}
	}
}

func (l *LAN) learn(mac tcpip.LinkAddress) { copy(l.cfg.State.mac[:], mac) }

// recipient returns where a frame goes. A question for the guest's address goes to all, since it may have changed that in silence.
func (l *LAN) recipient(protocol tcpip.NetworkProtocolNumber, payload []byte) tcpip.LinkAddress {
	switch isARP := protocol == header.ARPProtocolNumber; {
	case isARP && header.ARP(payload).Op() == header.ARPRequest:
		return header.EthernetBroadcastAddress
	case isARP:
		return tcpip.LinkAddress(header.ARP(payload).HardwareAddressTarget())
	case l.cfg.State.mac == [header.EthernetAddressSize]byte{}:
		return tcpip.LinkAddress(l.cfg.MAC)
	}
	return tcpip.LinkAddress(l.cfg.State.mac[:])
}

// post queues a frame for the guest, unless its payload is nil.
func (l *LAN) post(protocol tcpip.NetworkProtocolNumber, payload []byte) {
	if payload != nil && len(l.waiting) < maxWaiting {
		l.waiting = append(l.waiting, bytes.Clone(l.wrap(protocol, payload)))
	}
}

// wrap returns a frame, which is good until the next call.
func (l *LAN) wrap(protocol tcpip.NetworkProtocolNumber, payload []byte) []byte {
	l.frame = append(append(l.frame[:0], make([]byte, header.EthernetMinimumSize)...), payload...)
	header.Ethernet(l.frame).Encode(&header.EthernetFields{SrcAddr: routerMAC, DstAddr: l.recipient(protocol, payload), Type: protocol})
	return l.frame
}

// flush gives the card what the router has for it, and reports whether the card was full.
func (l *LAN) flush() (full bool) {
	for {
		if len(l.waiting) == 0 {
			if l.post(header.IPv4ProtocolNumber, l.router.Take()); len(l.waiting) == 0 {
				return false
			}
		}
		if !l.Card.write(l.waiting[0]) {
			return true
		}
		l.waiting = l.waiting[1:]
	}
}
