package images

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/base/chans"
)

// errandPatience is how long an errand may take before its disk is asked about.
const errandPatience = 3 * time.Second

// errands are one call's uses of this node's disk. The call may give one up that hangs, and makes no more after any error.
type errands struct {
	hung    func() error
	last    chan struct{} // closed once the latest has returned
	cleanup []func()      // used only by an errand, and after the last
}

// newErrands gives an errand up once another node could take the repeat of the call.
func (s *Library) newErrands() *errands {
	return &errands{hung: func() error {
		if replaceable := len(s.quick(s.Self)) == 0 && s.relief(s.neighbours(), 0) != ""; !replaceable && s.Ledger.Current() == nil {
			return nil
		}
		return fault.Unavailable("the disk of %s is too slow to take the import", s.Self)
	}}
}

func (e *errands) do(errand func() error) error {
	var err error
	done := make(chan struct{})
	e.last = done
	go func() {
		defer close(done)
		err = errand()
	}()
	for {
		select {
		case <-done:
			return err
		case <-time.After(errandPatience):
			if hung := e.hung(); hung != nil {
				return hung
			}
		}
	}
}

func (e *errands) finally(f func()) { e.cleanup = append(e.cleanup, f) }

// end cleans up, which waits for an errand that was given up. The call does not wait for that.
func (e *errands) end() {
	last := e.last
	clean := func() error {
		<-last
		for _, f := range slices.Backward(e.cleanup) {
			f()
		}
		return nil
	}
	if chans.Closed(last) {
		_ = e.do(clean)
	} else {
		go clean() //nolint:errcheck // it has none
	}
}
