package outbound

import (
	"errors"
	"net/netip"
	"slices"

	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/net/guestnet"
)

func prefixes(texts ...string) (all []netip.Prefix) {
	for _, text := range texts {
		all = append(all, netip.MustParsePrefix(text))
	}
	return all
}

var (
	// Nothing opens these. The kernel takes the first two for the node itself, and the last holds multicast and broadcast.
	never = append(prefixes("0.0.0.0/8", "127.0.0.0/8", "224.0.0.0/3"), guestnet.Subnet)

	// Only an entry with the very address and port opens these, where clouds serve a machine its credentials.
	metadata = prefixes("169.254.0.0/16", "168.63.129.16/32", "100.100.100.200/32", "192.0.0.192/32")

	// These are the other ranges that IANA lists as not reachable from everywhere.
	private = prefixes("10.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16", "100.64.0.0/10", "192.0.0.0/24", "198.18.0.0/15",
		"192.0.2.0/24", "198.51.100.0/24", "203.0.113.0/24", "192.88.99.0/24")
)

func within(ranges []netip.Prefix, a netip.Addr) bool {
	return slices.ContainsFunc(ranges, func(r netip.Prefix) bool { return r.Contains(a) })
}

// Why a guest may not connect somewhere.
var (
	errNever     = errors.New("no guest may reach that address")
	errCluster   = errors.New("no guest may reach the cluster's own ports")
	errNotNamed  = errors.New("a node or a link-local address is open only if guest_allow has its very address and port")
	errNotListed = errors.New("guest_allow does not cover it")
)

// Nodes are the cluster's own addresses.
type Nodes struct {
	Hosts []netip.Addr // of every node, and of each of this machine's interfaces
	Ports []uint16     // on which any of them listens
}

// permit says why a guest may not connect to an address, if it may not.
func permit(allow []config.Target, nodes Nodes, to netip.AddrPort) error {
	address := to.Addr()
	node := slices.Contains(nodes.Hosts, address)
	switch {
	case !address.Is4() || to.Port() == 0 || within(never, address):
		return errNever
	case node && slices.Contains(nodes.Ports, to.Port()):
		return errCluster
	case slices.Contains(allow, config.Target{Range: netip.PrefixFrom(address, address.BitLen()), Port: to.Port()}):
		return nil
	case node || within(metadata, address):
		return errNotNamed
	}
	for _, t := range allow {
		if (t.Port == 0 || t.Port == to.Port()) && (t.Range.Contains(address) || t.Public && !within(private, address)) {
			return nil
		}
	}
	return errNotListed
}
