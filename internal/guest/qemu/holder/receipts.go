package holder

import (
	"bytes"
	"sync/atomic"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/driftdesk/driftdesk/internal/net/guestnet"
)

// A receipt keeps back the acknowledgement of a guest's FIN until the server has all that came before.
// The router acknowledges what it has only buffered, which would be lost with this node.
type receipt struct {
	delivered atomic.Pointer[func() bool] // set once the socket has been given all of the data

	// Guarded by the holder.
	ended    bool        // the guest has sent its FIN
	fin      uint32      // and this is its number
	withheld header.IPv4 // the router's acknowledgement of it
	given    time.Time   // when the guest was sent that
	acked    uint32      // in the guest's latest segment
	void     bool        // the socket has gone with data undelivered, so the receipt will never be due
	stale    bool        // and the router has ended the flow, though its last packet may be yet to come
}

// keptFor is how long a receipt answers the FINs that have crossed it.
const keptFor = 500 * time.Millisecond

// give sends what has been withheld, once.
func (r *receipt) give(send func(header.IPv4)) {
	if r.withheld != nil && r.given.IsZero() {
		r.given = time.Now()
		send(r.withheld)
	}
}

func (r *receipt) due() bool {
	delivered := r.delivered.Load()
	return delivered != nil && (*delivered)()
}

// receipts has one for each TCP flow whose end the guest has yet to have acknowledged.
type receipts map[guestnet.Flow]*receipt

func (all receipts) of(f guestnet.Flow, ip header.IPv4) (*receipt, header.TCP) {
	segment := header.TCP(ip.Payload())
	if len(segment) < header.TCPMinimumSize || int(segment.DataOffset()) > len(segment) {
		return nil, nil
	}
	return all[f], segment
}

// repeats notes a packet from the guest, and reports whether it is a FIN that the router has had. That may have forgotten the flow, and would reset it.
func (all receipts) repeats(f guestnet.Flow, ip header.IPv4, send func(header.IPv4)) bool {
	r, segment := all.of(f, ip)
	if r != nil && segment.Flags().Contains(header.TCPFlagAck) {
		r.acked = segment.AckNumber()
	}
	switch {
	case r == nil:
	case segment.Flags()&(header.TCPFlagSyn|header.TCPFlagRst) != 0 && r.withheld != nil: // the guest has given up
		delete(all, f)
	case segment.Flags().Contains(header.TCPFlagFin):
		r.ended, r.fin = true, segment.SequenceNumber()+uint32(len(segment)-int(segment.DataOffset()))
		if !r.given.IsZero() {
			send(r.withheld)
		}
		return r.withheld != nil
	}
	return false
}

// withhold takes the acknowledgement of the FIN out of a packet for the guest, unless it is due.
// The router's own FIN waits with it, since the router forgets a flow once that is acknowledged.
func (all receipts) withhold(f guestnet.Flow, ip header.IPv4, send func(header.IPv4)) {
	r, segment := all.of(f, ip)
	if r == nil || !r.ended || segment.AckNumber() != r.fin+1 || segment.Flags().Contains(header.TCPFlagRst) {
		return
	} else if r.due() {
		r.give(send)
		return
	}
	if r.withheld == nil || !header.TCP(r.withheld.Payload()).Flags().Contains(header.TCPFlagFin) {
		r.withheld = bytes.Clone(ip)
	}
	segment.SetAckNumber(r.fin)
	segment.SetFlags(uint8(segment.Flags() &^ header.TCPFlagFin))
	seal(ip)
}

// seal gives a TCP packet that has been changed its checksums.
func seal(ip header.IPv4) {
	ip.SetChecksum(0)
	ip.SetChecksum(^ip.CalculateChecksum())
	segment := header.TCP(ip.Payload())
	segment.SetChecksum(0)
	sum := header.PseudoHeaderChecksum(header.TCPProtocolNumber, ip.SourceAddress(), ip.DestinationAddress(), uint16(len(segment)))
	segment.SetChecksum(^checksum.Checksum(segment, sum))
}

// answered reports whether the router has ended its data, and the guest has all of that.
func (r *receipt) answered() bool {
	last := header.TCP(r.withheld.Payload())
	return last.Flags().Contains(header.TCPFlagFin) && r.acked == last.SequenceNumber()+uint32(len(last.Payload()))
}

// refusal makes a reset of what has been withheld. The router sends none once both ends have ended their data.
func (r *receipt) refusal() header.IPv4 {
	segment := header.TCP(r.withheld.Payload())
	ip := r.withheld[:int(r.withheld.HeaderLength())+int(segment.DataOffset())]
	ip.SetTotalLength(uint16(len(ip)))
	segment.SetSequenceNumber(r.acked)
	segment.SetAckNumber(0)
	segment.SetFlags(uint8(header.TCPFlagRst))
	seal(ip)
	return ip
}

// release sends the acknowledgements that have fallen due, and resets for those that are void. It reports whether it must be called again.
func (all receipts) release(live map[guestnet.Flow]bool, send func(header.IPv4)) (waiting bool) {
	for f, r := range all {
		if r.withheld == nil {
			if r.stale {
				delete(all, f)
			}
			r.stale = r.void && !live[f]
			continue
		}
		if waiting = true; r.void && (!live[f] || r.answered()) {
			send(r.refusal())
			delete(all, f)
		} else if r.due() {
			if r.give(send); time.Since(r.given) > keptFor {
				delete(all, f)
			}
		}
	}
	return waiting
}
