package receive

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
)

const (
	reassureEvery = protocol.SilentAtMost / 4

	// longestEffort allows for starting an emulator on crowded cores. What takes longer is taken to hang.
	longestEffort = time.Minute
)

// An effort is the work that a session's sender waits for. It is safe for concurrent use.
type effort struct {
	began             atomic.Pointer[time.Time] // the latest piece
	pieces, suspended atomic.Int32
}

func (e *effort) begin() {
	e.began.Store(new(time.Now()))
	e.pieces.Add(1)
}

func (e *effort) rest() { e.pieces.Add(-1) }

// suspend leaves the sender without a word until resume is called.
func (e *effort) suspend() (resume func()) {
	e.suspended.Add(1)
	return func() { e.suspended.Add(-1) }
}

// slow reports whether the sender should be told that the work goes on.
func (e *effort) slow() bool {
	began := e.began.Load()
	return began != nil && e.pieces.Load() > 0 && e.suspended.Load() == 0 && time.Since(*began) >= reassureEvery/2 && time.Since(*began) < longestEffort
}

// reassure tells the sender that an answer is coming, for as long as that is due and until stop is called.
// It also ends with ctx, which work that is stuck in the kernel does not.
func reassure(ctx context.Context, due func() bool, write func(frame any) error) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var telling sync.WaitGroup
	telling.Go(func() {
		for clock.Sleep(ctx, reassureEvery) == nil && (!due() || write(protocol.Working{}) == nil) { //nolint:revive // the condition does the work
		}
	})
	return func() {
		cancel()
		telling.Wait()
	}
}
