package access

import (
	"math"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/users/field"
)

// ticketEvery is how often a channel gets a new ticket. Each lasts many times as long, so none needs repeating.
const ticketEvery = 20 * time.Second

// A Signer makes the tickets of one channel. It is for one goroutine at a time.
type Signer struct {
	Key     *pki.Key
	Desktop string
	Gateway cluster.Node
	Channel ID

	nonce  pki.Nonce
	signed time.Time
}

// Next returns the body of a Login, if a new ticket is due.
func (s *Signer) Next(now time.Time) []byte {
	if now.Sub(s.signed) < ticketEvery {
		return nil
	}
	s.signed = now
	return s.Key.SignTicket(s.Desktop, s.Gateway, uint64(s.Channel), s.nonce, now)
}

// Challenging returns the body of a Challenge.
func Challenging(nonce pki.Nonce) []byte { return field.AppendNumbers(nil, uint64(nonce)) }

// Challenged takes such a body, and makes a ticket due.
func (s *Signer) Challenged(body []byte) {
	s.nonce, s.signed = pki.Nonce((&field.Reader{Rest: body}).Number(math.MaxUint64)), time.Time{}
}
