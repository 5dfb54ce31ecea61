package revision

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

// SilentSites is a key in a revision that no desktop can have.
const SilentSites = "?"

// Precedes reports whether the revision of a user's tokens is surely older than a token.
func (r *Revision) Precedes(t *apiv1.Token) bool {
	return t.GetIssued().AsTime().After(r.At) &&
		(r.Counts[SilentSites] == 0 || len(t.GetDesktops()) > 0 && !slices.ContainsFunc(t.GetDesktops(), func(name string) bool { return r.Counts[name] == 0 }))
}
