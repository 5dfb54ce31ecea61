package guest

import (
	"context"
	"fmt"
	"time"
)

// A Straggler waits for a guest that is alive and has not answered its new daemon. It returns nil if the guest has ended,
// or if it has ended that for not answering within the patience.
type Straggler func(ctx context.Context, patience time.Duration) Guest

// Stragglers is the error with which Adopt returns the guests that have answered, if some have not.
type Stragglers []Straggler //nolint:errname // it is no failure

func (s Stragglers) Error() string { return fmt.Sprintf("%d guests have not answered", len(s)) }
