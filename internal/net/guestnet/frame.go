package guestnet

import (
	"math"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/users/field"
)

// A holder is the process that has the sockets of the flows which a guest has opened at one node. Frames pass between it and
// the guest's supervisor, wherever that is now, through the daemon of each. Both outlive daemons, so this format may only grow by new kinds.

// MaxNode is more than the length of any node's name.
const MaxNode = 255

// A Key names a holder.
type Key struct {
	Desktop [8]byte // set by the guest's daemon, so that no guest can name another's holder
	ID      [8]byte // drawn by the supervisor
}

// A Kind says what a Frame is for.
type Kind uint8

// A frame's Number is, unless it says otherwise here, how long the guest's lease lasts: a time.Duration between nodes, and a clock.Time for the holder.
const (
	Carry   Kind = iota + 1 // either way: Body is for the Tunnel
	Open                    // from a supervisor: start this holder at my node, unless it is there
	Ping                    // to a holder, which answers Here: Body is the guest's ID
	Here                    // from a holder
	Again                   // either way: my daemon is back, so send what I have not acknowledged
	Advice                  // from a daemon: send at most Number bytes a second
	End                     // to a holder: reset every flow
	Gone                    // to a supervisor: the holder has ended, or does not answer
	List                    // to a daemon: Body is the holder's flows. A holder gives its desktop's name as Node.
	Cut                     // to a holder, from its daemon or its guest's: reset the flows in Body. The first answers the second with an empty one
	Sent                    // from a holder, and back once the uplink has had time for them: Number bytes went to the outside
	Fetched                 // likewise, for bytes from the outside
)

// A Frame is
//
//	kind  epoch  number  desktop  id  node  body
type Frame struct {
	Kind Kind
	Key
	Epoch  cluster.Epoch // the guest's, as its daemon knows it
	Number uint64
	Node   cluster.Node // of the other end; empty between nodes
	Body   []byte
}

// Append encodes f.
func (f Frame) Append(b []byte) []byte {
	b = field.AppendNumbers(b, uint64(f.Kind), uint64(f.Epoch), f.Number)
	return append(field.AppendText(field.AppendText(field.AppendText(b, f.Desktop[:]), f.ID[:]), f.Node), f.Body...)
}

// DecodeFrame returns the frame in b, of which its Body is a part.
func DecodeFrame(b []byte) (Frame, error) {
	r := field.Reader{Rest: b}
	f := Frame{Kind: Kind(r.Number(math.MaxUint8)), Epoch: cluster.Epoch(r.Number(math.MaxUint64)), Number: r.Number(math.MaxInt64)}
	copy(f.Desktop[:], r.Text(len(f.Desktop)))
	copy(f.ID[:], r.Text(len(f.ID)))
	f.Node = cluster.Node(r.Text(MaxNode))
	f.Body = r.Rest
	return f, r.Err
}
