package lan

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/driftdesk/driftdesk/internal/net/guestnet"
)

// sparesSize is the room for the spares that move with the guest, as chunks that end with an empty one. It bounds what they add to a freeze.
const sparesSize = 64 << 10

// noteSpares puts the shortest first, which are those of quiet connections. A download has packets in the queue too.
func (l *LAN) noteSpares() {
	var all [][]byte
	for _, spares := range l.spares {
		all = slices.AppendSeq(all, maps.Values(spares))
	}
	slices.SortFunc(all, func(a, b []byte) int { return cmp.Or(len(a)-len(b), bytes.Compare(a, b)) })
	var chunks []byte
	for _, packet := range all {
		if len(chunks)+len(packet)+2*guestnet.ChunkHead <= sparesSize {
			chunks = guestnet.AppendChunk(chunks, packet)
		}
	}
	if chunks = guestnet.AppendChunk(chunks, nil); !bytes.HasPrefix(l.cfg.State.spares[:], chunks) { // a write would have the pages sent again
		copy(l.cfg.State.spares[:], chunks)
	}
}

// adoptSpares may meet old ones that a supervisor of the release before has left, which TCP takes for repeats.
func (l *LAN) adoptSpares() {
	for chunks := bytes.NewReader(l.cfg.State.spares[:]); ; {
		packet, err := guestnet.ReadChunk(chunks, make([]byte, guestnet.MTU))
		ip := header.IPv4(packet)
		if err != nil || !ip.IsValid(len(ip)) {
			return
		}
		if i := l.cfg.State.clientAt(guestnet.Addr(ip.DestinationAddress())); i >= 0 {
			l.spare(i, ip)
		}
	}
}

func (l *LAN) spare(i int, ip header.IPv4) {
	if l.spares[i] == nil {
		l.spares[i] = map[flow][]byte{}
	}
	segment, f, ok := segmentOf(ip)
	if held := l.spares[i][f] != nil; ok && (held && len(segment.Payload()) > 0 || !held && len(l.spares[i]) < maxSpares) {
		l.spares[i][f] = slices.Clone(ip)
	}
}
