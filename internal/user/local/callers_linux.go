package local

import (
	"encoding/binary"
	"net/netip"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// A caller is a TCP socket of this machine whose SYN has had no answer.
type caller struct {
	address netip.AddrPort
	called  netip.AddrPort // before any NAT
	user    uint32
}

// From linux/inet_diag.h.
type (
	diagID struct {
		SourcePort, DestinationPort [2]byte
		Source, Destination         [16]byte
		_                           [3]uint32
	}
	diagRequest struct {
		Family, Protocol, _, _ uint8
		States                 uint32
		ID                     diagID
	}
	diagAnswer struct {
		Family, _, _, _ uint8
		ID              diagID
		_               [3]uint32
		User, Inode     uint32
	}
)

func allCallers() ([]caller, error) { return socketsIn(unix.BPF_TCP_SYN_SENT) }

// socketsIn returns this machine's TCP sockets that are in a state.
func socketsIn(state int) (sockets []caller, _ error) {
	for _, family := range []uint8{unix.AF_INET, unix.AF_INET6} { // the latter can call an IPv4 address too
		request := nl.NewNetlinkRequest(unix.SOCK_DIAG_BY_FAMILY, unix.NLM_F_DUMP)
		request.RawData, _ = binary.Append(nil, binary.NativeEndian, diagRequest{Family: family, Protocol: unix.IPPROTO_TCP, States: 1 << state}) // its size is fixed
		answers, err := request.Execute(unix.NETLINK_SOCK_DIAG, unix.SOCK_DIAG_BY_FAMILY)
		if err != nil {
			return nil, err
		}
		for _, answer := range answers {
			var a diagAnswer
			if _, err := binary.Decode(answer, binary.NativeEndian, &a); err != nil {
				return nil, err
			}
			if a.Inode != 0 { // one that is being closed may pass for root's
				sockets = append(sockets, caller{a.address(a.ID.Source, a.ID.SourcePort), a.address(a.ID.Destination, a.ID.DestinationPort), a.User})
			}
		}
	}
	return sockets, nil
}

func (a diagAnswer) address(host [16]byte, port [2]byte) netip.AddrPort {
	ip := netip.AddrFrom16(host).Unmap()
	if a.Family == unix.AF_INET {
		ip = netip.AddrFrom4([4]byte(host[:]))
	}
	return netip.AddrPortFrom(ip, binary.BigEndian.Uint16(port[:]))
}
