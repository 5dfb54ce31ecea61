package firmware

// mostHeld bounds an Outbox, at about 6 MB of packets.
const mostHeld = 4096

// An Outbox holds back what a guest sends until all that its firmware and its TPM had confirmed by then is on the disk.
// So nobody outside learns of a change that a failover could undo.
//
// It takes only packets, since it may lose them. It is for one goroutine at a time, and a nil one holds nothing.
type Outbox struct {
	Store *Store
	held  []letter
}

type letter struct {
	after uint64 // so many changes have been stored
	send  func()
}

// Holds reports whether a packet that is in the caller's hands already must go to Add.
func (o *Outbox) Holds() bool { return o != nil && (len(o.held) > 0 || o.Store.Owes()) }

// Add has Release call send in its turn.
func (o *Outbox) Add(send func()) {
	if confirmed, _ := o.Store.progress(); len(o.held) < mostHeld {
		o.held = append(o.held, letter{confirmed, send})
	}
}

// Release sends what need wait no longer, in order.
func (o *Outbox) Release() {
	if o == nil {
		return
	}
	for _, stored := o.Store.progress(); len(o.held) > 0 && o.held[0].after <= stored; {
		first := o.held[0]
		o.held[0], o.held = letter{}, o.held[1:]
		first.send()
	}
}

// Drop loses what still waits, as a network might.
func (o *Outbox) Drop() {
	if o != nil {
		o.held = nil
	}
}
