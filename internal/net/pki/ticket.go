package pki

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

const (
	ticketPurpose = "driftdesk ticket"
	ticketPrefix  = "ddt1"
)

// A Ticket is a client's word to a desktop's host, that one gateway speaks for it. It is sent as the prefix, these fields
// big-endian, and a signature that also covers the names of the desktop and the gateway.
type Ticket struct {
	ID      TokenID
	Key     PublicKey
	Channel uint64 // which the gateway has drawn, so nobody else can log in there with the ticket
	At      int64  // seconds since 1970
	Nonce   Nonce  // the host's, if it has given one
}

var ticketSize = len(ticketPrefix) + binary.Size(Ticket{}) + ed25519.SignatureSize

// SignTicket returns what [OpenTicket] reads.
func (k *Key) SignTicket(desktop string, gateway cluster.Node, channel uint64, nonce Nonce, now time.Time) []byte {
	body, _ := binary.Append([]byte(ticketPrefix), binary.BigEndian, Ticket{k.id, k.Public(), channel, now.Unix(), nonce}) // its size is fixed
	return append(body, k.sign(ticketPurpose, ticketMessage(body, desktop, gateway))...)
}

// IsTicket tells a ticket from a token, by its form alone.
func IsTicket(p []byte) bool { return len(p) == ticketSize && bytes.HasPrefix(p, []byte(ticketPrefix)) }

// OpenTicket checks a ticket's signature. Whether the Key is that of an operator's ID, only the roster can say.
func OpenTicket(p []byte, desktop string, gateway cluster.Node) (t Ticket, err error) {
	if !IsTicket(p) {
		return Ticket{}, errForged
	}
	body, signature := p[:len(p)-ed25519.SignatureSize], p[len(p)-ed25519.SignatureSize:]
	_, err = binary.Decode(body[len(ticketPrefix):], binary.BigEndian, &t)
	if err != nil || !t.Key.signed(ticketPurpose, ticketMessage(body, desktop, gateway), signature) || !t.ID.IsOperator() && t.ID != t.Key.userID(t.ID.Expires()) {
		return Ticket{}, errForged
	}
	return t, nil
}

func ticketMessage(body []byte, desktop string, gateway cluster.Node) []byte {
	return fmt.Appendf(bytes.Clone(body), "%q %q", desktop, gateway)
}
