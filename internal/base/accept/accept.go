// Package accept takes a listener's connections through a shortage of descriptors or memory.
package accept

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

const againAfter = 20 * time.Millisecond

// Next calls a listener's Accept until that succeeds, the listener is closed or ctx ends.
// Any other failure passes as connections close. The first is given to tell, unless that is nil.
func Next[Conn any](ctx context.Context, accept func() (Conn, error), tell func(error)) (Conn, error) {
	for ; ; tell = nil {
		conn, err := accept()
		if err == nil || errors.Is(err, net.ErrClosed) {
			return conn, err
		}
		if tell != nil {
			tell(err)
		}
		if err := clock.Sleep(ctx, againAfter); err != nil {
			return conn, err
		}
	}
}
