package access

import (
	"errors"
	"math"
	"time"

	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/users/field"
)

const (
	// MaxName is the length of the longest name of a node, which is longer than any of a desktop.
	MaxName = 127

	// MaxToken is the length of the longest token that fits in a Login.
	MaxToken = 1024

	maxReason = 300
)

// A Verb says what a message is for.
type Verb uint8

// The verbs, with the name and the body of each.
const (
	Login   Verb = iota + 1 // a desktop, and a pki.Ticket or a token; repeated until it is answered. On an open channel it is a ping, and may bring the next ticket
	Pending                 // the gateway is there, and is waiting for other nodes
	Granted
	Carry  // from the gateway, the node that runs the desktop; a packet between the client and the desktop
	Denied // why, in words; the channel is over
	Expired
	Revoked

	// The release before drops these.
	Leaving // from the gateway, the node that its desktop is about to move to
	Await   // to that node, and a session: see Awaiting

	Challenge // from the gateway; the nonce that the host wants in the next ticket
	Watched   // from the gateway; the names of the operators who are connected to the desktop
	Troubled  // from the gateway; why the desktop does not run
)

// AwaitedFor is how long a Leaving or an Await holds.
const AwaitedFor = 5 * time.Second

// WordHolds is how long a Watched or a Troubled does.
const WordHolds = 3 * time.Second

// A Message is what a channel carries.
//
//	verb  name's length  name  body
type Message struct {
	Verb Verb
	Name string
	Body []byte
}

func (m Message) size() int { return 2 + len(m.Name) + len(m.Body) }

func (m Message) append(p []byte) []byte {
	return append(field.AppendText(field.AppendNumbers(p, uint64(m.Verb)), m.Name), m.Body...)
}

func decodeMessage(p []byte) (Message, error) {
	r := field.Reader{Rest: p}
	m := Message{Verb: Verb(r.Number(uint64(Troubled))), Name: string(r.Text(MaxName))}
	m.Body = r.Rest
	return m, r.Err
}

// Awaiting returns the message that asks a node for a session's packets, should the desktop come to run there.
func Awaiting(session uint64) Message {
	return Message{Verb: Await, Body: field.AppendNumbers(nil, session)}
}

// Awaited returns the session of such a message.
func (m Message) Awaited() uint64 { return (&field.Reader{Rest: m.Body}).Number(math.MaxUint64) }

// Refusal returns the message that ends a channel because of err.
func Refusal(err error) Message {
	reason := []byte(err.Error())
	m := Message{Verb: Denied, Body: reason[:min(len(reason), maxReason)]}
	if errors.Is(err, pki.ErrExpired) {
		m.Verb = Expired
	} else if errors.Is(err, pki.ErrRevoked) {
		m.Verb = Revoked
	}
	return m
}

// Err returns the error of a refusal, which wraps what Refusal's did of pki.ErrExpired and pki.ErrRevoked.
// For any other message it is nil.
func (m Message) Err() error {
	if m.Verb < Denied || m.Verb > Revoked {
		return nil
	}
	return &refusalError{string(m.Body), map[Verb]error{Expired: pki.ErrExpired, Revoked: pki.ErrRevoked}[m.Verb]}
}

type refusalError struct {
	reason string
	cause  error
}

func (e *refusalError) Error() string { return e.reason }
func (e *refusalError) Unwrap() error { return e.cause }
