package ledger

import (
	"errors"
	"fmt"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A user's name goes to someone else once they have left. So a user is a name and a generation, and a desktop is given only
// the tokens of its own user's. The API chooses the generation as it assigns a desktop, since that takes every site's word.

// ErrOccupied refuses to give one user another's running session.
var ErrOccupied = errors.New("is running, and its memory may hold its last user's session: stop it first, or hand that over too with --keep-memory")

// A Tenant is one of the people who have had a user's name.
type Tenant struct {
	User       string
	Generation uint64 `cbor:",omitempty"`
}

// Tenancy is the part of Access that needs protocol version 5. It is zero for a desktop that has been at an older site since it was assigned.
type Tenancy struct {
	Generation uint64 `cbor:",omitempty"` // of User

	// Predecessor is the last user before the present one, or before nobody.
	Predecessor Tenant `cbor:",omitzero"`

	// Intended is the user whom the desktop was created for, until it is first assigned.
	Intended string `cbor:",omitempty"`
}

// Tenant returns the desktop's user, or if it has none, the last that it had.
func (a *Access) Tenant() Tenant {
	if a.User == "" {
		return a.Predecessor
	}
	return Tenant{a.User, a.Generation}
}

// TracesOf returns what a list of a user's desktops here does not show: the other sites at which they were last heard to have one,
// and the latest generation of the name from which one was taken. Only a desktop's registrars and standbys are kept informed.
func (s *State) TracesOf(user string) (sites []cluster.Site, former uint64) {
	if user == "" {
		return nil, 0
	}
	for _, d := range s.Desktops {
		if d.Predecessor.User == user {
			former = max(former, d.Predecessor.Generation)
		}
		h := &d.HandedOver.Handover
		theirs := h.User == user && h.ID == d.Spec.ID && d.Presence == Away && d.Trashed < d.Epoch
		if theirs && !slices.Contains(sites, d.Site) && (len(d.Replicas) > 0 || slices.Contains(s.Registrars(d.Name), s.Site)) {
			sites = append(sites, d.Site)
		}
	}
	return sites, former
}

// owned returns some of the desktop's tokens as they are kept apart from it.
func (a *Access) owned(tokens ...Token) []Token {
	tokens = slices.Clone(tokens)
	for i := range tokens {
		tokens[i].Generation = a.Generation
	}
	return tokens
}

// ErrIfOccupied returns an error that wraps ErrOccupied, if the command would hand over memory that it must not.
func (c SetUser) ErrIfOccupied(d *Desktop) error {
	unused := d.Tenant() == Tenant{} && d.Marks[aspectUser].Revision == 0
	if !c.Vacant || d.Stopped || unused || c.User == "" || c.User == d.User || d.Tenant() == (Tenant{c.User, c.Generation}) {
		return nil
	}
	return fmt.Errorf("desktop %s %w", d.Name, ErrOccupied)
}
