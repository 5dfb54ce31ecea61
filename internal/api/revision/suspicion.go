package revision

import (
	"fmt"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// suspicionKey has the date of a site's latest sign of a restore, or zero. A restore sets the ledger's index back, so that cannot tell two apart.
const suspicionKey = "suspicion:"

// AddSuspicion notes when the sign of a restore came that was seen, if any was.
func (r Revision) AddSuspicion(since time.Time) {
	r.Counts[suspicionKey] = uint64(max(since.UnixMicro(), 0))
}

// ErrIfSuspectedAnew refuses a word on a restore whose sender has not seen the sign that waits for one.
func ErrIfSuspectedAnew(q client.Order, state *ledger.State) error {
	r, err := Parse(q.GetSeen())
	if r == nil {
		return err
	}
	if seen, ok := r.Counts[suspicionKey]; ok && state.Suspected() && seen != uint64(state.Suspicion.Since.UnixMicro()) {
		return fmt.Errorf("site %s %w, by another sign of a restore: look at it again before you repeat the order", state.Site, ledger.ErrOvertaken)
	}
	return nil
}
