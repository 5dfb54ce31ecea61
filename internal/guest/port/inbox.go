package port

import (
	"bytes"
	"sync"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

// maxInbox is how many packets wait for a guest that is busy or stopped. Newer ones push older ones out.
const maxInbox = 1024

// An Inbox holds what has come through a guest's port. It is safe for concurrent use.
type Inbox struct {
	mu      sync.Mutex
	letters []Letter
}

// A Letter is a packet, with when and how it came.
type Letter struct {
	At            clock.Time
	Route, Packet []byte
}

// Fill takes packets until the port is closed, and calls arrived after each.
func (in *Inbox) Fill(p *Port, arrived func()) {
	var buffer [BufferSize]byte
	for {
		route, packet, err := p.Receive(&buffer)
		if err != nil {
			return
		}
		in.mu.Lock()
		in.letters = append(in.letters[max(len(in.letters)+1-maxInbox, 0):], Letter{clock.Now(), bytes.Clone(route), bytes.Clone(packet)})
		in.mu.Unlock()
		arrived()
	}
}

// Collect empties the inbox.
func (in *Inbox) Collect() (letters []Letter) {
	in.mu.Lock()
	defer in.mu.Unlock()
	letters, in.letters = in.letters, nil
	return letters
}
