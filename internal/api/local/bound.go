package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/api/revision"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/snapshots"
)

// SettingOrder wraps a command for this site with what its sender saw of that.
func (l *Ledger) SettingOrder(ctx context.Context, seen string, c ledger.Command, subject string) (ledger.Order, error) {
	o := l.Order(ctx, c, subject)
	r, err := revision.Parse(seen)
	o.Seen = r.Seen(string(l.Self.Site()))
	return o, err
}

// Set is Apply for a command that changes one of this site's settings.
func (l *Ledger) Set(ctx context.Context, q client.Order, c ledger.Command, subject string) error {
	o, err := l.SettingOrder(ctx, q.GetSeen(), c, subject)
	if err != nil {
		return err
	}
	return l.Give(ctx, o)
}

// boundOrder wraps a command with what the sender of q saw, and returns its desktop's record too.
func (l *Ledger) boundOrder(ctx context.Context, q client.DesktopOrder, c ledger.DesktopOrder) (o ledger.Order, d *ledger.Desktop, err error) {
	o, d = l.Order(ctx, c, q.GetName()), l.Site.Record(q.GetName())
	if o.DesktopID, o.Seen, err = revision.SeenDesktop(q); o.Seen == nil {
		o.DesktopID = d.Spec.ID
	}
	return o, d, err
}

// ErrIfOvertaken is for a handler that acts before it changes the ledger. It fails if the ledger would refuse the command as late.
func (l *Ledger) ErrIfOvertaken(ctx context.Context, q client.DesktopOrder, c ledger.DesktopOrder) error {
	o, d, err := l.boundOrder(ctx, q, c)
	if err != nil {
		return err
	}
	return o.Overtaken(d)
}

// Change applies the command that carries an order out. It spares the log one that an open attempt, or a limit on the user, would make it refuse.
func (l *Ledger) Change(ctx context.Context, q client.DesktopOrder, c ledger.DesktopOrder) error {
	o, d, err := l.boundOrder(ctx, q, c)
	switch {
	case err != nil:
		return err
	case ctx.Err() != nil: // its caller has given up
		return context.Cause(ctx)
	case d.Attempt != nil:
		return fmt.Errorf("desktop %s is %w", d.Name, ledger.ErrBusy)
	}
	if _, moves := c.(ledger.RequestMove); !moves && d.Presence == ledger.Resident && d.Spec.ID == o.DesktopID { // a late move is recorded as such
		if err := o.Overtaken(d); err != nil { // by the newest rules, which a site that is being upgraded does not apply yet
			return err
		}
	}
	if request, ok := c.(ledger.Request); ok && d.Presence == ledger.Resident {
		if err := d.Refuses(request, time.Now()); err != nil {
			return err
		}
	}
	return l.Give(ctx, o)
}

// Mark is Change for an order that is carried out outside the ledger. A site that is being upgraded keeps no mark of it.
func (l *Ledger) Mark(ctx context.Context, q client.DesktopOrder, c ledger.DesktopOrder) error {
	if err := l.Change(ctx, q, c); !errors.Is(err, ledger.ErrTooNew) {
		return err
	}
	return l.ErrIfOvertaken(ctx, q, c)
}

// ErrIfRenamed refuses an order that gives no ID for its snapshot, if the name that it gives may be another's by now.
func (l *Ledger) ErrIfRenamed(q client.DesktopOrder, id snapshots.ID) error {
	if id != 0 {
		return nil
	}
	_, seen, err := revision.SeenDesktop(q)
	return cmp.Or(err, l.Site.Record(q.GetName()).ErrIfSnapshotReplaced(seen))
}
