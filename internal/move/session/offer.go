package session

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/move/protocol"
)

// Offers reports whether the receiver's latest offer has a layer. It is safe for concurrent use.
func (s *Session) Offers(layer protocol.LayerID) bool {
	offer := s.offer.Load()
	return offer != nil && slices.Contains(offer.Layers, layer)
}
