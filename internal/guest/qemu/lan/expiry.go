package lan

import (
	"errors"
	"net"
	"sync"
	"time"
)

// An expiringFlow is a UDP socket that closes at its read deadline and loses nothing by it.
// A datagram is either read from it, or comes once it has closed and so begins a new flow.
type expiringFlow struct {
	net.Conn
	putting *sync.Mutex // held while a datagram is being delivered
	waiting func() bool // whether one is there to be read
}

func (f expiringFlow) Read(p []byte) (int, error) {
	for {
		n, err := f.Conn.Read(p)
		if timeout, ok := errors.AsType[net.Error](err); !ok || !timeout.Timeout() || f.expire() {
			return n, err
		}
		_ = f.SetReadDeadline(time.Now().Add(time.Second)) // Read meets any error
	}
}

// expire closes the socket, unless a datagram is waiting.
func (f expiringFlow) expire() bool {
	f.putting.Lock()
	defer f.putting.Unlock()
	if f.waiting() {
		return false
	}
	f.Close()
	return true
}
