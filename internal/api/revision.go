package api

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// bindWithin is how old a call may be when it is bound. After a longer wait, what was found need not be what was meant.
const bindWithin = 3 * time.Second

// A revision is what the sender of an order saw: a count for each desktop, site or name that it looked at, and when.
// Its text is each key and its count, and then the time in Unix microseconds, with spaces between.
type revision struct {
	counts map[string]uint64
	at     time.Time
}

func (r revision) String() string {
	var text strings.Builder
	for _, key := range slices.Sorted(maps.Keys(r.counts)) {
		fmt.Fprintf(&text, "%s %d ", key, r.counts[key])
	}
	return text.String() + strconv.FormatInt(r.at.Add(time.Microsecond-1).UnixMicro(), 10) // rounded up, to cover all that was seen
}

// parseRevision returns nil for an order that is not bound, as happens while the nodes that it is for run the release before.
func parseRevision(text string) (*revision, error) {
	if text == "" {
		return nil, nil //nolint:nilnil // as documented
	}
	words := strings.Split(text, " ")
	at, err := strconv.ParseInt(words[len(words)-1], 10, 64)
	r := &revision{map[string]uint64{}, time.UnixMicro(at)}
	sound := err == nil && len(words)%2 == 1 && at >= 0 && r.at.UTC().Year() <= 9999
	for i := 0; sound && i+1 < len(words); i += 2 {
		r.counts[words[i]], err = strconv.ParseUint(words[i+1], 10, 63)
		sound = err == nil && words[i] != "" && len(words[i]) <= field.MaxID
	}
	if !sound {
		return nil, errNoRevision(text)
	}
	return r, nil
}

func errNoRevision(text string) error {
	return fault.Invalid("%.80q is not a revision for this order: pass on the one that GetDesktop or GetRevision gave", text)
}

// seen returns what the ledger is told of one of the revision's keys.
func (r *revision) seen(key string) *ledger.Seen {
	if r == nil {
		return nil
	}
	return &ledger.Seen{Revision: r.counts[key], At: r.at}
}

// givenAt returns when the sender of an order looked, or the present for one that is not bound.
func givenAt(q client.Order) (time.Time, error) {
	r, err := parseRevision(q.GetSeen())
	if r == nil {
		return time.Now(), err
	}
	return r.at, nil
}

// revisionOf returns what an order must carry to be bound to the desktop as it is in the record.
func revisionOf(d *ledger.Desktop) string {
	return revision{map[string]uint64{d.Spec.ID: d.Revision()}, time.Now()}.String()
}

// describedRevision is revisionOf with no date, so that a description changes only when its desktop does.
func describedRevision(d *ledger.Desktop) string {
	return revision{map[string]uint64{d.Spec.ID: d.Revision()}, time.UnixMicro(0)}.String()
}

// seenDesktop reads the revision of an order for a desktop.
func seenDesktop(q client.Order) (id string, _ *ledger.Seen, _ error) {
	r, err := parseRevision(q.GetSeen())
	if r == nil {
		return "", nil, err
	} else if len(r.counts) != 1 {
		return "", nil, errNoRevision(q.GetSeen())
	}
	id = slices.Collect(maps.Keys(r.counts))[0]
	return id, r.seen(id).Undated(), nil
}

// bind binds an order whose sender has not, to its subject as that is when the call comes.
func (s *server) bind(ctx context.Context, q client.Order) error {
	began := time.Now()
	if err := client.Bind(ctx, s, q); err != nil {
		return err
	}
	if took := time.Since(began); took > bindWithin {
		return fault.Unavailable("the order's revision took %v to read, so the order was not passed on", took.Round(time.Second))
	}
	return nil
}

// bindUnary binds each order that is not for a desktop. Those are bound as they are routed.
func (s *server) bindUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		_, slow := request.Any().(*apiv1.RecoverSiteRequest) // to bind, so its handler does that
		if order, ok := request.Any().(client.Order); ok && client.Subject(order) != nil && !auth.CallerOf(ctx).Fetch && !slow {
			if err := s.bind(ctx, order); err != nil {
				return nil, err
			}
		}
		return next(ctx, request)
	}
}

// settingOrder wraps a command for this site with what its sender saw of that.
func (s *server) settingOrder(ctx context.Context, seen string, c ledger.Command, subject string) (ledger.Order, error) {
	o := s.order(ctx, c, subject)
	r, err := parseRevision(seen)
	o.Seen = r.seen(string(s.self.Site()))
	return o, err
}

// set is apply for a command that changes one of this site's settings.
func (s *server) set(ctx context.Context, q client.Order, c ledger.Command, subject string) error {
	o, err := s.settingOrder(ctx, q.GetSeen(), c, subject)
	if err != nil {
		return err
	}
	return s.give(ctx, o)
}

// errIfAnother refuses an order that was meant for an earlier desktop of a resident's name.
func errIfAnother(q client.DesktopOrder, d *ledger.Desktop) error {
	id, _, err := seenDesktop(q)
	if err != nil || d.Presence != ledger.Resident {
		return err
	}
	return ledger.Order{DesktopID: id}.Overtaken(d)
}

// boundOrder wraps a command with what the sender of q saw, and returns its desktop's record too.
func (s *server) boundOrder(ctx context.Context, q client.DesktopOrder, c ledger.Command) (o ledger.Order, d *ledger.Desktop, err error) {
	o, d = s.order(ctx, c, q.GetName()), s.Site.Record(q.GetName())
	if o.DesktopID, o.Seen, err = seenDesktop(q); o.Seen == nil {
		o.DesktopID = d.Spec.ID
	}
	return o, d, err
}

// errIfOvertaken is for a handler that acts before it changes the ledger. It fails if the ledger would refuse the command as late.
func (s *server) errIfOvertaken(ctx context.Context, q client.DesktopOrder, c ledger.Command) error {
	o, d, err := s.boundOrder(ctx, q, c)
	if err != nil {
		return err
	}
	return o.Overtaken(d)
}

// change applies the command that carries an order out. It spares the log one that an open attempt, or a limit on the user, would make it refuse.
func (s *server) change(ctx context.Context, q client.DesktopOrder, c ledger.Command) error {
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
