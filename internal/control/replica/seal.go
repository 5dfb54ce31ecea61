package replica

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// Level reports whether a peer has synced every write of this term. Its root hash does not show that:
// it may lack writes that cancel out, and hold the disk in between once the first of them has reached it.
func (w *Writer) Level(peer cluster.Member) bool {
	return slices.ContainsFunc(w.conns, func(l *peerConn) bool { return l.peer.Member == peer && l.synced == w.position })
}
