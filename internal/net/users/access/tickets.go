package access

import (
	"math/rand/v2"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// TicketEvery is how often a channel gets a new ticket. Each lasts several times as long, so none needs repeating.
const TicketEvery = 20 * time.Second

// A Signer makes the tickets of one channel. It is for one goroutine at a time.
type Signer struct {
	key     *pki.Key
	desktop string
	gateway cluster.Node
	client  uint64
	serial  uint32
	signed  clock.Time
}

// NewSigner returns one whose first ticket is due.
func NewSigner(key *pki.Key, desktop string, gateway cluster.Node) *Signer {
	return &Signer{key: key, desktop: desktop, gateway: gateway, client: rand.Uint64()}
}

// Due reports whether it is time for Next.
func (s *Signer) Due() bool { return s.serial == 0 || clock.Now().Sub(s.signed) >= TicketEvery }

// Next returns the body of a Login.
func (s *Signer) Next() []byte {
	s.serial, s.signed = s.serial+1, clock.Now()
	return s.key.SignTicket(s.desktop, s.gateway, s.client, s.serial, time.Now())
}
