package save

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// localWithin is how long this node's disk has to answer while another node may have the same.
const localWithin = 2 * time.Second

var errHung = errors.New("its disk has not answered in time")

// A timedFile gives up on a file for good once one call has taken too long. That call stays in the kernel, and cleans up after itself.
type timedFile struct {
	file
	limit time.Duration
	hung  atomic.Bool
}

// timed returns an opener whose open and reads each have so long.
func timed(limit time.Duration, open func() (file, error)) func() (file, error) {
	return func() (file, error) {
		f, err := within(limit, open, func(f file) { f.Close() })
		if err != nil {
			return nil, err
		}
		return &timedFile{file: f, limit: limit}, nil
	}
}

func (f *timedFile) read(p []byte, offset int64) error {
	if f.hung.Load() {
		return errHung
	}
	pages := len(p) / page.Size
	room, err := within(f.limit, func() ([]byte, error) { // a late read must not land in p
		room := page.Borrow(pages)
		err := f.file.read(room, offset)
		if err != nil {
			page.Return(room)
		}
		return room, err
	}, page.Return)
	if err == nil {
		copy(p, room)
		page.Return(room)
	} else if errors.Is(err, errHung) {
		f.hung.Store(true)
	}
	return err
}

// within returns errHung if a call takes too long, and then gives whatever that yields to discard.
func within[T any](limit time.Duration, call func() (T, error), discard func(T)) (none T, _ error) {
	var value T
	ended, abandoned := make(chan error), make(chan struct{})
	go func() {
		var err error
		value, err = call()
		select {
		case ended <- err:
		case <-abandoned:
			if err == nil {
				discard(value)
			}
		}
	}()
	select {
	case err := <-ended:
		return value, err
	case <-time.After(limit):
		close(abandoned)
		return none, errHung
	}
}
