package ledger

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// A user's name goes to someone else once they have left. So a user is a name and a generation, and a desktop is given only
// the tokens of its own user's. The API chooses the generation as it assigns a desktop, since that takes every site's word.
// A site keeps the latest generation of each name for good, and tells a desktop's registrars and standbys whom that keeps a name for.

// ErrOccupied refuses to give one user another's running session.
var ErrOccupied = errors.New("is running, and its memory may hold its last user's session: stop it first, or hand that over too with --keep-memory")

// A Tenant is one of the people who have had a user's name.
type Tenant struct {
	User       string
	Generation uint64 `cbor:",omitempty"`
}

// PerPerson is how many generations one person may have. They begin another when they leave their tokens behind, and keep their desktops.
const PerPerson = 1000

// Is reports whether a generation of a name is this person's.
func (t Tenant) Is(user string, generation uint64) bool {
	return t.User == user && t.Generation/PerPerson == generation/PerPerson
}

// Tenancy is the part of Access that needs protocol version 5. It is zero for a desktop that has been at an older site since it was assigned.
type Tenancy struct {
	Generation uint64 `cbor:",omitempty"` // of User

	// Earlier is the generation that the name had until its user was taken for a newcomer, or else until the desktop was given to it.
	Earlier uint64 `cbor:",omitempty"`

	// Returned is how many persons of the name before the Tenant were that same one, who was removed and taken back. It needs protocol version 7.
	Returned uint64 `cbor:",omitempty"`

	// Lapsed means that the desktop has been deleted, or its user removed, and that it has not been given to them since.
	Lapsed bool `cbor:",omitempty"`

	// Predecessor is the last user before the present one, or before nobody.
	Predecessor Tenant `cbor:",omitzero"`

	// Intended is the user whom the desktop was created for, until it is first assigned.
	Intended string `cbor:",omitempty"`

	Presumed *Presumption `cbor:",omitempty"`
}

// Tenant returns the desktop's user, or if it has none, the last that it had.
func (a *Access) Tenant() Tenant {
	if a.User == "" {
		return a.Predecessor
	}
	return Tenant{a.User, a.Generation}
}

// WasTenant reports whether someone who has had the desktop is its Tenant.
func (a *Access) WasTenant(earlier Tenant) bool {
	now := a.Tenant()
	return earlier.User == now.User && earlier.Generation/PerPerson <= now.Generation/PerPerson && now.Generation/PerPerson-earlier.Generation/PerPerson <= a.Returned
}

// KeptElsewhere returns the other sites at which a desktop was last heard to keep a user's name, each with its latest such generation.
// Only a desktop's registrars and standbys are kept informed.
func (s *State) KeptElsewhere(user string) map[string]uint64 {
	sites := map[string]uint64{}
	for _, d := range s.Desktops {
		if s.keptElsewhere(d, user) {
			sites[string(d.Site)] = max(sites[string(d.Site)], d.HandedOver.Handover.Generation)
		}
	}
	return sites
}

func (s *State) keptElsewhere(d *Desktop, user string) bool {
	keeps := user != "" && d.Presence == Away && d.keptFor() == user
	return keeps && (len(d.Replicas) > 0 || slices.Contains(s.Registrars(d.Name), s.Site))
}

// Mentions reports whether a list of a user's desktops, tokens or traces could have anything from this ledger, even one that ignores letter case.
func (s *State) Mentions(user string) bool {
	for _, d := range s.Desktops {
		if strings.EqualFold(d.User, user) || s.keptElsewhere(d, user) {
			return true
		}
	}
	for _, claim := range s.Claims {
		if strings.EqualFold(claim.User, user) {
			return true
		}
	}
	for _, left := range s.Leavers {
		if strings.EqualFold(left.User, user) {
			return true
		}
	}
	return len(s.Users[user]) > 0 || s.Generations[user] > 0 || len(s.MergedUsers[user]) > 0
}

func (t *txn) noteGeneration(user string, generation uint64) {
	if t.Version >= Version5 && generation > t.Generations[user] {
		t.Generations = with(t.Generations, user, generation)
	}
}

// setTenancy tells other sites, if it changes anything.
func (t *txn) setTenancy(d *Desktop, generation uint64, lapsed bool) {
	if t.Version >= Version5 && d.User != "" && (d.Generation != generation || d.Lapsed != lapsed) {
		if generation/PerPerson != d.Generation/PerPerson {
			d.Returned = 0
		}
		d.Generation, d.Lapsed = generation, lapsed
		t.handOver(d)
	}
}

// noteRemoval begins the generation after a user who has left. No desktop of theirs keeps the name.
func (t *txn) noteRemoval(user string, successor uint64) {
	t.noteGeneration(user, successor)
	t.editAll(func(d *Desktop) bool { return d.InUse() && d.User == user && d.Generation < successor }, func(d *Desktop) {
		t.setTenancy(d, d.Generation, true)
		d.Unasked, d.Presumed = nil, nil
	})
}

// syncUser brings a desktop that has just settled here up to date with what the site knows of its user.
func (t *txn) syncUser(old, d *Desktop) {
	if t.Version < Version5 || !d.InUse() || d.Attempt != nil || old.Presence == Resident && old.Attempt == nil {
		return
	}
	if h := d.HandedOver.Handover; d.Generation == 0 && h.ID == d.Spec.ID && h.User == d.User { // it has been at a site in protocol version 4
		d.Lapsed = d.Lapsed || h.Lapsed && len(d.Tokens) == 0 && !d.AssignedSinceRestore()
		d.Tenancy = h.tenancy(d.Tenancy)
	}
	t.noteGeneration(d.User, d.Generation)
	t.listAll(d, t.missedBy(d))
}

// tenancy returns what a desktop's becomes, given a handover to the name that it has. One from protocol version 4 has no generation.
func (h Handover) tenancy(was Tenancy) Tenancy {
	if h.Generation > was.Generation {
		was.Generation, was.Earlier, was.Returned = h.Generation, h.Generation, 0
	}
	return was
}

// keptRevocation returns a revocation without what a ledger in protocol version 4 does not keep.
func (t *txn) keptRevocation(r Revocation) Revocation {
	if t.Version < Version5 {
		r.Successor, r.Handover, r.Grounds = 0, r.Handover.inVersion4(), nil
	}
	return r
}

func (h Handover) inVersion4() Handover {
	h.Generation, h.Lapsed, h.Memory = 0, false, 0
	return h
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
	if !c.Vacant || d.Off() || unused || c.User == "" || c.User == d.User && !d.Lapsed || d.Tenant().Is(c.User, c.Generation) {
		return nil
	}
	return fmt.Errorf("desktop %s %w", d.Name, ErrOccupied)
}
