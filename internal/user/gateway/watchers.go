package gateway

import (
	"maps"
	"slices"
	"strings"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/net/users/access"
)

// watchers has when a host last named each operator. One host's word does not replace another's, since each knows only its own visitors.
type watchers map[string]clock.Time

func (w watchers) note(names string, now clock.Time) {
	for name := range strings.SplitSeq(names, ", ") {
		w[name] = now
	}
}

func (w watchers) at(now clock.Time) (names string) {
	maps.DeleteFunc(w, func(_ string, named clock.Time) bool { return now.Sub(named) > access.WordHolds })
	return strings.Join(slices.Sorted(maps.Keys(w)), ", ")
}
