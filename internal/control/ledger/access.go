package ledger

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// MaxTokens is how many tokens a desktop lists. Those that have ended stay until their places are needed.
const MaxTokens = 8

// The reasons for which a command about a user's token is refused.
var (
	ErrStranger      = errors.New("the token no longer opens this desktop")
	ErrUndecided     = errors.New("the token may have been issued or ended in an entry that this node lacks")
	ErrOtherUser     = errors.New("belongs to another user")
	ErrTooManyTokens = fmt.Errorf("already has %d live tokens: revoke one first", MaxTokens)
)

// Access says who may use a desktop. Being part of its History, it is always where the desktop is.
type Access struct {
	User   string  `cbor:",omitempty"`
	Tokens []Token `cbor:",omitempty"` // oldest first
	Pin    *Pin    `cbor:",omitempty"` // replaced, never changed

	Tenancy

	// Unasked are the sites that have yet to say which tokens User has there. The slice is replaced, never changed.
	Unasked []cluster.Site `cbor:",omitempty"`

	// Undeleted means that only the tokens of its own Generation are taken from those sites, as in SetUser.
	Undeleted bool `cbor:",omitempty"`

	// What the user may still ask for, with all their tokens together.
	MoveAllowance, HintAllowance Allowance `cbor:",omitzero"`
}

// A Token is one of a user's.
type Token struct {
	ID       pki.TokenID
	Issued   time.Time
	IssuedBy string
	Revoked  bool `cbor:",omitempty"`

	// After lists sweeps that its site had heard of when it was issued, and which so spare it. The slice is never changed.
	After []uint64 `cbor:",omitempty"`

	// Missed means, in a user's record, that a site was silent when it was issued. So each site lists it on the user's desktops.
	Missed bool `cbor:",omitempty"`

	// Generation is that of its user. In a desktop's list it is zero, since the desktop's own holds.
	Generation uint64 `cbor:",omitempty"`

	// Endorsement is made only once every site is in protocol version 5. The slice is never changed.
	Endorsement cluster.Endorsement `cbor:",omitempty"`
}

// Live reports whether the token has been neither revoked nor outlived.
func (t Token) Live(now time.Time) bool { return !t.Revoked && !t.ID.Expired(now) }

// A Standing is what a desktop's record says of a token, expiry aside.
type Standing uint8

// The standings.
const (
	Stranger Standing = iota
	Welcome
	Banned
)

// Standing looks a token up.
func (a *Access) Standing(id pki.TokenID) Standing {
	switch i := slices.IndexFunc(a.Tokens, func(t Token) bool { return t.ID == id }); {
	case i < 0:
		return Stranger
	case a.Tokens[i].Revoked:
		return Banned
	}
	return Welcome
}

// CheckToken says why a token that once opened the desktop no longer does, as far as the node whose ledger
// this is can tell. The error wraps pki.ErrExpired, pki.ErrRevoked, ErrStranger or ErrUndecided. Only the desktop's host can tell all.
func (s *State) CheckToken(self cluster.Node, name string, id pki.TokenID, now time.Time) error {
	if id.Expired(now) {
		return id.ExpiredError()
	}
	if id.IsOperator() {
		return nil
	}
	d := s.Desktop(name)
	_, elsewhere := s.UsableTwin(d) // whose own host checks its tokens
	access, hosted := &d.Access, d.InUse() && d.Host.Node == self && !elsewhere
	if a := d.Attempt; a.Inbound() && d.Presence != Resident { // it may run here before the attempt is closed
		access, hosted = &a.History.Access, a.To == self
	}
	// Another node may simply not have heard of a new token yet.
	switch standing := access.Standing(id); {
	case s.Revoked.Tokens[id] || standing == Banned:
		return pki.ErrRevoked
	case hosted && (d.Undecided(id) || s.Suspends(d, id)):
		return ErrUndecided
	case standing == Stranger && hosted:
		return ErrStranger
	}
	return nil
}

// Undecided reports whether a token that the record does not list may have been issued at the site that the desktop is leaving for.
func (d *Desktop) Undecided(id pki.TokenID) bool {
	return !id.IsOperator() && d.Attempt != nil && !d.Attempt.Inbound() && d.Standing(id) == Stranger
}

// AssignedSinceRestore reports whether an order has given the desktop its user since it was last deleted or restored.
func (h *History) AssignedSinceRestore() bool {
	return h.Marks[aspectUser].Revision > h.Marks[aspectDeletion].Revision
}

// SetUser gives a desktop to a user, or with an empty name to nobody. The tokens of the user before stop opening it.
type SetUser struct {
	Name, User string
	Tokens     []Token // that the user already has; those for which there is no room are left out

	Unasked []cluster.Site `cbor:",omitempty"` // the sites that did not answer, and may know of more

	// Undeleted means that the desktop has just been restored. It may be a leaver's, whose name has gone to someone else.
	Undeleted bool `cbor:",omitempty"`

	// As in Tenancy.
	Generation, Earlier uint64       `cbor:",omitempty"`
	Lapsed              bool         `cbor:",omitempty"`
	Presumed            *Presumption `cbor:",omitempty"`

	// Same means that Generation was taken for a newcomer's, and is the person's who had Earlier.
	Same bool `cbor:",omitempty"`

	// Back means that the user is the desktop's last, who was removed, whatever their Generation. It counts from Version7.
	Back bool `cbor:",omitempty"`

	// Vacant refuses a desktop whose memory may hold another user's session.
	Vacant bool `cbor:",omitempty"`
}

func (c SetUser) apply(t *txn) error {
	edit := t.editInUse
	if t.Version < Version5 {
		c.Generation, c.Earlier, c.Vacant = 0, 0, false
	} else if c.User == "" { // a leaver's deleted desktops are taken from them too
		edit = t.editSettled
	}
	return edit(c.Name, func(d *Desktop) error {
		if err := c.ErrIfOccupied(d); err != nil {
			return err
		}
		t.setUser(d, c)
		return nil
	})
}

func (t *txn) setUser(d *Desktop, c SetUser) {
	was, returned := d.Tenant(), d.Returned
	back := t.Version >= Version7 && c.Back && was.User == c.User
	if d.User != c.User {
		t.changeUser(d, c.User)
		d.Generation = c.Generation
		t.handOver(d)
	} else if d.User != "" && !was.Is(c.User, c.Generation) && !back {
		t.forgetUser(d)
	}
	t.setTenancy(d, c.Generation, c.Lapsed)
	if now := d.Tenant(); back || was.Is(now.User, now.Generation) {
		d.Returned = returned + max(now.Generation, was.Generation)/PerPerson - was.Generation/PerPerson
	} else {
		d.Returned = 0
	}
	if d.Earlier, d.Intended = c.Earlier, ""; t.Version >= Version5 {
		d.Presumed = c.Presumed
	}
	if c.Same && t.Version >= Version5 && c.Earlier/PerPerson < c.Generation/PerPerson {
		t.MergedUsers = with(t.MergedUsers, c.User, with(maps.Clone(t.MergedUsers[c.User]), c.Generation/PerPerson, c.Earlier/PerPerson))
	}
	if t.Guarded() {
		d.Unasked, d.UserUnproven = c.Unasked, 0
		if t.Version >= Version4 && d.Unproven != 0 {
			d.Assigned = t.now
		}
		d.Undeleted = c.Undeleted && len(c.Unasked) > 0 && t.Version >= Version4
	}
	t.listAll(d, c.Tokens)
}

func (t *txn) changeUser(d *Desktop, user string) {
	if d.User != "" {
		t.forgetUser(d)
	}
	was := d.Tenant()
	if d.Access = (Access{User: user, Pin: d.Pin}); t.Version >= Version5 {
		d.Predecessor = was
	}
	d.cancelMoves(t.now, "the desktop was taken from its user", func(m *Move) bool { return m.ByUser })
}

func (t *txn) listAll(d *Desktop, tokens []Token) {
	for _, token := range tokens {
		token.Generation, token.Missed = 0, false
		d.list(token, t.now)
	}
	t.Revoked.enforce(&d.Access)
}

// Inherit adds the tokens that a desktop's user has at a site which was silent when they were given the desktop.
// The Epoch is that of the question, so that a late answer does not undo a deletion's end of all tokens.
type Inherit struct {
	Name, User string
	Epoch      cluster.Epoch
	From       cluster.Site
	Tokens     []Token

	// Unkept means that the site does not confirm a Presumption.
	Unkept bool `cbor:",omitempty"`
}

func (Inherit) needs() int { return GuardedSince }

func (c Inherit) apply(t *txn) error {
	return t.editInUse(c.Name, func(d *Desktop) error {
		if d.User != c.User || d.Epoch != c.Epoch {
			return ErrStale
		}
		d.Unasked = slices.DeleteFunc(slices.Clone(d.Unasked), func(site cluster.Site) bool { return site == c.From })
		if t.judgePresumption(d, c); d.Undeleted && t.Version >= Version5 {
			c.Tokens = slices.DeleteFunc(slices.Clone(c.Tokens), func(token Token) bool { return token.Generation != d.Generation })
			t.setTenancy(d, d.Generation, d.Lapsed && len(c.Tokens) == 0)
		}
		t.listAll(d, c.Tokens)
		return nil
	})
}

// ToAsk returns the sites that are still to be asked for the tokens of a desktop's user.
func (s *State) ToAsk(d *Desktop) []cluster.Site {
	if !d.InUse() || !s.Guarded() {
		return nil
	}
	sites := slices.Concat(d.Unasked, Except(d.Presumed.awaits(), d.Unasked...))
	return slices.DeleteFunc(sites, func(site cluster.Site) bool { return s.LostSites[site] })
}

// TokensOf returns the newest live tokens of a user's desktops at this site, as many as a desktop can list.
func (s *State) TokensOf(user string, now time.Time) []Token {
	var all Access
	for _, name := range s.matching(func(d *Desktop) bool { return d.InUse() && d.User == user && !d.Lapsed }) {
		for _, token := range s.Desktop(name).owned(s.Desktop(name).Tokens...) {
			if token.Live(now) && all.Standing(token.ID) == Stranger {
				all.Tokens = append(all.Tokens, token)
			}
		}
	}
	slices.SortStableFunc(all.Tokens, func(a, b Token) int { return a.Issued.Compare(b.Issued) })
	return all.Tokens[max(0, len(all.Tokens)-MaxTokens):]
}

// AddToken lets a new token of User's open a desktop. It never revives one that was revoked.
type AddToken struct {
	Name, User string
	ID         pki.TokenID
	By         string

	Endorsement cluster.Endorsement `cbor:",omitempty"`

	// Reopen comes first, for a desktop that has lapsed.
	Reopen SetUser `cbor:",omitzero"`

	Missed bool `cbor:",omitempty"` // as in Token
}

func (c AddToken) apply(t *txn) error {
	return t.editInUse(c.Name, func(d *Desktop) error {
		if d.User != c.User || d.Lapsed && c.Reopen.User != c.User {
			return fmt.Errorf("desktop %s %w", c.Name, ErrOtherUser)
		} else if d.Lapsed {
			t.setUser(d, c.Reopen)
		}
		token := Token{ID: c.ID, Issued: t.now, IssuedBy: c.By, After: t.owedSweeps(c.User), Endorsement: c.Endorsement}
		if before := t.Revoked.Users[c.User]; !token.Issued.After(before) { // it came earlier, whatever the clocks say
			token.Issued = before.Add(time.Nanosecond)
		}
		isNew := d.Standing(c.ID) == Stranger
		if !d.list(token, t.now) {
			return fmt.Errorf("desktop %s %w", c.Name, ErrTooManyTokens)
		}
		if t.Revoked.enforce(&d.Access); d.Standing(c.ID) == Banned {
			return pki.ErrRevoked
		}
		if isNew {
			t.justIssued = append(t.justIssued, c.ID)
			t.noteReissue(c.ID)
			d.noteIssued(c.ID)
			token.Missed = c.Missed
			t.register(c.User, d.owned(token))
		}
		return nil
	})
}

// list adds a token unless it is there already, and reports whether there was room.
func (a *Access) list(token Token, now time.Time) bool {
	if a.Standing(token.ID) != Stranger {
		return true
	}
	if len(a.Tokens) >= MaxTokens {
		i := slices.IndexFunc(a.Tokens, func(t Token) bool { return !t.Live(now) })
		if i < 0 {
			return false
		}
		a.Tokens = slices.Delete(a.Tokens, i, i+1)
	}
	a.Tokens = append(a.Tokens, token)
	return true
}
