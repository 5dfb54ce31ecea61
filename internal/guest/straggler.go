package guest

import (
	"context"
	"fmt"
)

// A Straggler is a guest that is alive and has not answered its new daemon.
type Straggler struct {
	Desktop string // empty if it may be any

	// Await returns the guest once it answers, or nil if it has ended. It ends the guest if giveUp is closed first, and leaves it alive if ctx ends.
	Await func(ctx context.Context, giveUp <-chan struct{}) Guest
}

// Stragglers is the error with which Adopt returns the guests that have answered, if some have not.
type Stragglers []Straggler //nolint:errname // it is no failure

func (s Stragglers) Error() string { return fmt.Sprintf("%d guests have not answered", len(s)) }
