package wan

import (
	"context"
	"net/netip"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// Strangers yields some of the addresses from which datagrams have come whose senders are not in the roster. Anyone may have sent them.
func (t *Transport) Strangers() <-chan netip.AddrPort { return t.unknown }

func (t *Transport) noteStranger(at netip.AddrPort) {
	select {
	case t.unknown <- netip.AddrPortFrom(at.Addr().Unmap(), at.Port()):
	default:
	}
}

// DialStranger is Dial for whichever node is at an address. It must be certified by the cluster's key, and not known to have been removed.
func (t *Transport) DialStranger(ctx context.Context, at netip.AddrPort, service string) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	return t.dialDirectly(ctx, cluster.Contact{Address: at.String()}, streamPurpose+service, streamRedial)
}
