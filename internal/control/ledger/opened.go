package ledger

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// An Opened is a desktop that a token opens.
type Opened struct{ Name, User string }

// OpenedBy returns this site's desktops that list a live token, in no order. Those that are arriving count, so that at every moment of a cutover some site names each.
func (s *State) OpenedBy(id pki.TokenID) (opened []Opened) {
	for _, d := range s.Desktops {
		access := &d.Access
		if d.Attempt.Inbound() && d.Presence != Resident {
			access = &d.Attempt.History.Access
		} else if !d.InUse() {
			continue
		}
		if access.Standing(id) == Welcome {
			opened = append(opened, Opened{d.Name, access.User})
		}
	}
	return opened
}

// Records reports whether a token is in this site's record of some user, and is not revoked.
func (s *State) Records(id pki.TokenID) bool {
	for _, tokens := range s.Users {
		if slices.ContainsFunc(tokens, func(t Token) bool { return t.ID == id && !t.Revoked }) {
			return true
		}
	}
	return false
}
