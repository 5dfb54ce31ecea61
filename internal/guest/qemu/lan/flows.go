package lan

import (
	"slices"
	"unsafe"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/driftdesk/driftdesk/internal/net/guestnet"
)

const (
	// maxFlows also has room for connections that the router is closing.
	maxFlows = 2 * guestnet.MaxFlows

	flowTableSize = unsafe.Sizeof(flowTable{})
)

// A flow is one of the guest's outward TCP connections.
type flow struct {
	remote                [4]byte
	remotePort, guestPort uint16
}

// A flowTable holds those that the guest had when it last stopped.
type flowTable struct {
	count uint64
	flows [maxFlows]flow
}

func (t *flowTable) all() []flow { return t.flows[:min(t.count, maxFlows)] }

func (t *flowTable) set(flows []flow) {
	if !slices.Equal(t.all(), flows) { // a write would have the page sent again
		t.count = uint64(copy(t.flows[:], flows))
	}
}

// probe returns a SYN for the connection. Whatever its sequence number, the guest answers that with an acknowledgement (RFC 5961),
// and a router that knows no such connection answers that in turn with a reset whose number is exactly right.
func (f flow) probe() []byte {
	from, to := tcpip.AddrFrom4(f.remote), guestnet.Address(guestnet.Guest)
	syn := header.TCP(make([]byte, header.TCPMinimumSize))
	syn.Encode(&header.TCPFields{SrcPort: f.remotePort, DstPort: f.guestPort, DataOffset: header.TCPMinimumSize, Flags: header.TCPFlagSyn})
	syn.SetChecksum(^syn.CalculateChecksum(header.PseudoHeaderChecksum(header.TCPProtocolNumber, from, to, header.TCPMinimumSize)))
	return packet(header.TCPProtocolNumber, from, to, syn)
}
