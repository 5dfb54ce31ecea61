package api

import (
	"context"
	"fmt"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

const (
	// revisionFormat holds a desktop's ID, its ledger's count of its orders, and the time in Unix microseconds.
	revisionFormat = "%s %d %d"

	// bindWithin is how old a call may be when it is bound. After a longer wait, the desktop that was found need not be the one that was meant.
	bindWithin = 3 * time.Second
)

// revisionOf returns what an order must carry to be bound to the desktop as it is in the record.
func revisionOf(d *ledger.Desktop) string {
	return fmt.Sprintf(revisionFormat, d.Spec.ID, d.Revision(), time.Now().UnixMicro())
}

// parseRevision returns nothing for an order that is not bound, as happens while its desktop's host runs the release before.
func parseRevision(q client.Order) (id string, _ *ledger.Seen, _ error) {
	if q.GetSeen() == "" {
		return "", nil, nil
	}
	var revision uint64
	var at int64
	_, err := fmt.Sscanf(q.GetSeen(), revisionFormat, &id, &revision, &at)
	seen := &ledger.Seen{Revision: revision, At: time.UnixMicro(at)}
	if err != nil || len(id) > maxID || at < 0 || seen.At.UTC().Year() > 9999 {
		return "", nil, invalid("%.80q is not a revision: pass on the one that GetDesktop gave", q.GetSeen())
	}
	return id, seen, nil
}

// bind binds an order whose sender has not, to the desktop as it is when the call comes.
func (s *server) bind(ctx context.Context, q client.Order) error {
	began := time.Now()
	if err := client.Bind(ctx, s, q); err != nil {
		return err
	}
	if took := time.Since(began); took > bindWithin {
		return unavailable("desktop %s took %v to answer, so the order was not passed on", q.GetName(), took.Round(time.Second))
	}
	return nil
}

// errIfAnother refuses an order that was meant for an earlier desktop of a resident's name.
func errIfAnother(q client.Order, d *ledger.Desktop) error {
	id, _, err := parseRevision(q)
	if err != nil || d.Presence != ledger.Resident {
		return err
	}
	return ledger.Order{DesktopID: id}.Overtaken(d)
}

// boundOrder wraps a command with what the sender of q saw, and returns its desktop's record too.
func (s *server) boundOrder(ctx context.Context, q client.Order, c ledger.Command) (o ledger.Order, d *ledger.Desktop, err error) {
	o, d = s.order(ctx, c, q.GetName()), s.Site.Record(q.GetName())
	if o.DesktopID, o.Seen, err = parseRevision(q); o.Seen == nil {
		o.DesktopID = d.Spec.ID
	}
	return o, d, err
}

// errIfOvertaken is for a handler that acts before it changes the ledger. It fails if the ledger would refuse the command as late.
func (s *server) errIfOvertaken(ctx context.Context, q client.Order, c ledger.Command) error {
	o, d, err := s.boundOrder(ctx, q, c)
	if err != nil {
		return err
	}
	return o.Overtaken(d)
}

// change applies the command that carries an order out. It spares the log one that an open attempt, or a limit on the user, would make it refuse.
func (s *server) change(ctx context.Context, q client.Order, c ledger.Command) error {
	o, d, err := s.boundOrder(ctx, q, c)
	switch {
	case err != nil:
		return err
	case ctx.Err() != nil: // its caller has given up
		return context.Cause(ctx)
	case d.Attempt != nil:
		return fmt.Errorf("desktop %s is %w", d.Name, ledger.ErrBusy)
	}
	if request, ok := c.(ledger.Request); ok && d.Presence == ledger.Resident {
		if err := d.Refuses(request, time.Now()); err != nil {
			return err
		}
	}
	return s.give(ctx, o)
}
