package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// A desktop's user may ask for this many moves at once, and then for one in each interval. The same goes for hints, and for restarts.
const (
	AllowanceBurst    = 12
	AllowanceInterval = 2 * time.Minute

	bookingBurst = 100 // a month of dates, each changed by itself a few times
)

// The reasons for which a user's request is refused, besides a *LimitError.
var (
	ErrPinned       = errors.New("is pinned by an operator")
	ErrOperatorMove = errors.New("is being moved by an operator")
)

// A LimitError refuses a request that comes too soon after others.
type LimitError struct {
	What string // "moves", "hints", "bookings" or "restarts"
	Wait time.Duration
}

func (e *LimitError) Error() string {
	return fmt.Sprintf("too many %s have been asked for: the next is allowed in %v", e.What, e.Wait)
}

// An Allowance is a token bucket.
type Allowance struct {
	Full time.Time // when it will be
}

func (a *Allowance) spend(what string, burst int, now time.Time) error {
	owed := max(a.Full.Sub(now), 0)
	if wait := owed - time.Duration(burst-1)*AllowanceInterval; wait > 0 {
		return &LimitError{what, (wait + time.Second - 1).Truncate(time.Second)}
	}
	a.Full = now.Add(owed + AllowanceInterval)
	return nil
}

// A Pin keeps a desktop from going ahead, and its user from moving it. Operators still can.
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
		if !c.Token.IsOperator() && m != nil && !m.ByUser && !m.Kind.Unasked() && (m.Drain == 0 || c.To == d.Site) {
			return fmt.Errorf("desktop %s %w", d.Name, ErrOperatorMove)
		}
	}
	return d.charge(c.Token, &d.MoveAllowance, "moves", now)
}

func (c Prepare) charge(d *Desktop, now time.Time) error {
	return d.charge(c.Token, &d.HintAllowance, "hints", now)
}

// A booking is taken in spite of a pin, which may be gone by its date.
func (c Book) charge(d *Desktop, now time.Time) error {
	if c.Token.IsOperator() {
		return nil
	}
	return cmp.Or(d.errIfUnwelcome(c.Token), d.BookingAllowance.spend("bookings", bookingBurst, now))
}

func (c PowerCycle) charge(d *Desktop, now time.Time) error {
	if c.Token.IsOperator() {
		return nil
	}
	return cmp.Or(d.errIfUnwelcome(c.Token), d.RestartAllowance.spend("restarts", AllowanceBurst, now))
}

func (d *Desktop) charge(id pki.TokenID, allowance *Allowance, what string, now time.Time) error {
	switch err := d.errIfUnwelcome(id); {
	case id.IsOperator():
		return nil
	case err != nil:
		return err
	case d.Pin != nil:
		return fmt.Errorf("desktop %s %w", d.Name, ErrPinned)
	}
	return allowance.spend(what, AllowanceBurst, now)
}

func (d *Desktop) errIfUnwelcome(id pki.TokenID) error {
	return map[Standing]error{Banned: pki.ErrRevoked, Stranger: ErrStranger}[d.Standing(id)]
}
