package ledger

import (
	"errors"
	"fmt"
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
	ErrOtherUser     = errors.New("belongs to another user")
	ErrTooManyTokens = fmt.Errorf("already has %d live tokens: revoke one first", MaxTokens)
)

// Access says who may use a desktop. Being part of its History, it is always where the desktop is.
type Access struct {
	User   string  `cbor:",omitempty"`
	Tokens []Token `cbor:",omitempty"` // oldest first
	Pin    *Pin    `cbor:",omitempty"` // replaced, never changed

	// What the user may still ask for, with all their tokens together.
	MoveAllowance, HintAllowance Allowance `cbor:",omitzero"`
}

// A Token is one of a user's.
type Token struct {
	ID       pki.TokenID
	Issued   time.Time
	IssuedBy string
	Revoked  bool `cbor:",omitempty"`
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
// this is can tell. The error wraps pki.ErrExpired, pki.ErrRevoked or ErrStranger. Only the desktop's host can tell all.
func (s *State) CheckToken(self cluster.Node, name string, id pki.TokenID, now time.Time) error {
	if id.Expired(now) {
		return id.ExpiredError()
	}
	if id.IsOperator() {
		return nil
	}
	d := s.Desktop(name)
	access, hosted := &d.Access, d.InUse() && d.Host.Node == self
	if a := d.Attempt; a.Inbound() && d.Presence != Resident { // it may run here before the attempt is closed
		access, hosted = &a.History.Access, a.To == self
	}
	// Another node may simply not have heard of a new token yet.
	switch standing := access.Standing(id); {
	case s.Revoked.Tokens[id] || standing == Banned:
		return pki.ErrRevoked
	case standing == Stranger && hosted:
		return ErrStranger
	}
	return nil
}

// SetUser gives a desktop to a user, or with an empty name to nobody. The tokens of the user before stop opening it.
type SetUser struct {
	Name, User string
	Tokens     []Token // that the user already has; those for which there is no room are left out
}

func (c SetUser) apply(t *txn) error {
	return t.editInUse(c.Name, func(d *Desktop) error {
		if d.User != c.User {
			t.handOver(d, c.User)
			d.Access = Access{User: c.User, Pin: d.Pin}
			d.endUsersMove(t.now, "the desktop was taken from its user")
		}
		for _, token := range c.Tokens {
			d.list(token, t.now)
		}
		t.Revoked.enforce(&d.Access)
		return nil
	})
}

// AddToken lets a new token of User's open a desktop. It never revives one that was revoked.
type AddToken struct {
	Name, User string
	ID         pki.TokenID
	By         string
}

func (c AddToken) apply(t *txn) error {
	return t.editInUse(c.Name, func(d *Desktop) error {
		if d.User != c.User {
			return fmt.Errorf("desktop %s %w", c.Name, ErrOtherUser)
		}
		token := Token{ID: c.ID, Issued: t.now, IssuedBy: c.By}
		if before := t.Revoked.Users[c.User]; !token.Issued.After(before) { // it came earlier, whatever the clocks say
			token.Issued = before.Add(time.Nanosecond)
		}
		if !d.list(token, t.now) {
			return fmt.Errorf("desktop %s %w", c.Name, ErrTooManyTokens)
		}
		if t.Revoked.enforce(&d.Access); d.Standing(c.ID) == Banned {
			return pki.ErrRevoked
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
