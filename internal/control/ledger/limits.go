package ledger

import (
	"errors"
	"fmt"
	"time"

	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// A desktop's user may ask for this many moves at once, and then for one in each interval. The same goes for hints.
const (
	AllowanceBurst    = 12
	AllowanceInterval = 2 * time.Minute
)

// The reasons for which a user's request is refused, besides a *LimitError.
var (
	ErrPinned       = errors.New("is pinned by an operator")
	ErrOperatorMove = errors.New("is being moved by an operator")
)

// A LimitError refuses a request that comes too soon after others.
type LimitError struct {
	What string // "moves" or "hints"
	Wait time.Duration
}

func (e *LimitError) Error() string {
	return fmt.Sprintf("too many %s have been asked for: the next is allowed in %v", e.What, e.Wait)
}

// An Allowance is a token bucket.
type Allowance struct {
	Full time.Time // when it will be
}

func (a *Allowance) spend(what string, now time.Time) error {
	owed := max(a.Full.Sub(now), 0)
	if wait := owed - (AllowanceBurst-1)*AllowanceInterval; wait > 0 {
		return &LimitError{what, (wait + time.Second - 1).Truncate(time.Second)}
	}
	a.Full = now.Add(owed + AllowanceInterval)
	return nil
}

// A Pin keeps a desktop's user from moving it. Operators still can.
type Pin struct {
	By, Reason string
	Since      time.Time
}

// SetPin pins or unpins a desktop. Pinning cancels a move that the user asked for, or anyone's connect.
type SetPin struct {
	Name       string
	Pinned     bool
	By, Reason string
}

func (c SetPin) apply(t *txn) error {
	return t.editInUse(c.Name, func(d *Desktop) error {
		if d.Pin = nil; c.Pinned {
			d.Pin, d.Hints = &Pin{By: c.By, Reason: c.Reason, Since: t.now}, nil
			d.cancelMoves(t.now, "the desktop "+ErrPinned.Error(), func(m *Move) bool { return m.ByUser || m.Following })
		}
		return nil
	})
}

// A Request is a command that a desktop's user may give too.
type Request interface {
	Command

	// charge refuses a user's request, or takes it from their allowance. An operator's is free.
	charge(d *Desktop, now time.Time) error
}

// Refuses returns the error with which a user's request would be refused now, so that it need not enter the log.
func (d *Desktop) Refuses(r Request, now time.Time) error { return r.charge(d.clone(), now) }

func (c RequestMove) charge(d *Desktop, now time.Time) error {
	// A drain gives way to a user who takes the desktop out of the site.
	for _, m := range []*Move{d.deferred(), d.Pending()} {
		if !c.Token.IsOperator() && m != nil && !m.ByUser && (m.Drain == 0 || c.To == d.Site) {
			return fmt.Errorf("desktop %s %w", d.Name, ErrOperatorMove)
		}
	}
	return d.charge(c.Token, &d.MoveAllowance, "moves", now)
}

func (c Prepare) charge(d *Desktop, now time.Time) error {
	return d.charge(c.Token, &d.HintAllowance, "hints", now)
}

func (d *Desktop) charge(id pki.TokenID, allowance *Allowance, what string, now time.Time) error {
	switch {
	case id.IsOperator():
		return nil
	case d.Standing(id) == Banned:
		return pki.ErrRevoked
	case d.Standing(id) == Stranger:
		return ErrStranger
	case d.Pin != nil:
		return fmt.Errorf("desktop %s %w", d.Name, ErrPinned)
	}
	return allowance.spend(what, now)
}
