package wan

import (
	"bytes"
	"context"
	"slices"
)

// On a narrow path, a large packet is cut into pieceCount pieces. Each is sealed as a shard of one message.
const (
	pieceCount = (maxPacket-1)/(narrowPacket-packetOverhead) + 1

	// keptCuts is how many later packets' pieces may overtake one.
	keptCuts = 256
)

// writePacket sends a sealed packet to a peer's UDP port. It waits only if the peer's name has never been looked up.
func (t *Transport) writePacket(ctx context.Context, p *peer, packet []byte) error {
	return t.writeCut(ctx, p, packet, p.width.isNarrow())
}

func (t *Transport) writeCut(ctx context.Context, p *peer, packet []byte, narrow bool) error {
	if !narrow || len(packet) <= narrowPacket {
		return t.writeWhole(ctx, p, packet)
	}
	for _, piece := range p.sealer.cut(packet) {
		if err := t.writeWhole(ctx, p, piece); err != nil {
			return err
		}
	}
	return nil
}

func (s *sealer) cut(packet []byte) (pieces [pieceCount][]byte) {
	message := s.nextMessage()
	for i := range pieces {
		pieces[i] = s.seal(kindPiece, message, i, nil, packet[i*len(packet)/pieceCount:(i+1)*len(packet)/pieceCount])
	}
	return pieces
}

// A joiner puts one peer's pieces together again.
type joiner struct {
	cuts []cutPacket // oldest first
}

type cutPacket struct {
	message messageID
	pieces  [pieceCount][]byte
}

// add returns the packet that a piece completes, or nil. A repeat may complete it again, as if the packet itself had been repeated.
func (j *joiner) add(h header, piece []byte) []byte {
	if h.shard >= uint32(pieceCount) {
		return nil
	}
	i := slices.IndexFunc(j.cuts, func(c cutPacket) bool { return c.message == h.message })
	if i < 0 {
		j.cuts = append(j.cuts[max(len(j.cuts)+1-keptCuts, 0):], cutPacket{message: h.message})
		i = len(j.cuts) - 1
	}
	pieces := j.cuts[i].pieces[:]
	if pieces[h.shard] = bytes.Clone(piece); slices.ContainsFunc(pieces, func(p []byte) bool { return len(p) == 0 }) {
		return nil
	}
	packet := slices.Concat(pieces...)
	j.cuts = slices.Delete(j.cuts, i, i+1)
	return packet
}
