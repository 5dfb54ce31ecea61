// Package revision reads and writes what binds an order to the state that its sender saw, so that one which comes late is refused.
package revision

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// A Revision is what the sender of an order saw: a count for each desktop, site or name that it looked at, and when.
// Its text is each key and its count, and then the time in Unix microseconds, with spaces between.
type Revision struct {
	Counts map[string]uint64
	At     time.Time
}

func (r Revision) String() string {
	var text strings.Builder
	for _, key := range slices.Sorted(maps.Keys(r.Counts)) {
		fmt.Fprintf(&text, "%s %d ", key, r.Counts[key])
	}
	return text.String() + strconv.FormatInt(r.At.Add(time.Microsecond-1).UnixMicro(), 10) // rounded up, to cover all that was seen
}

// Parse returns nil for an order that is not bound, as happens while the nodes that it is for run the release before.
func Parse(text string) (*Revision, error) {
	if text == "" {
		return nil, nil //nolint:nilnil // as documented
	}
	words := strings.Split(text, " ")
	at, err := strconv.ParseInt(words[len(words)-1], 10, 64)
	r := &Revision{map[string]uint64{}, time.UnixMicro(at)}
	sound := err == nil && len(words)%2 == 1 && at >= 0 && r.At.UTC().Year() <= 9999
	for i := 0; sound && i+1 < len(words); i += 2 {
		r.Counts[words[i]], err = strconv.ParseUint(words[i+1], 10, 63)
		sound = err == nil && words[i] != "" && len(words[i]) <= field.MaxID
	}
	if !sound {
		return nil, ErrMalformed(text)
	}
	return r, nil
}

// ErrMalformed refuses a text that is no revision, or none for the order that it came with.
func ErrMalformed(text string) error {
	return fault.Invalid("%.80q is not a revision for this order: pass on the one that GetRevision gave for its subject, or GetDesktop for an order about that desktop", text)
}

// Seen returns what the ledger is told of one of the revision's keys.
func (r *Revision) Seen(key string) *ledger.Seen {
	if r == nil {
		return nil
	}
	return &ledger.Seen{Revision: r.Counts[key], At: r.At}
}

// GivenAt returns when the sender of an order looked, or the present for one that is not bound.
func GivenAt(q client.Order) (time.Time, error) {
	r, err := Parse(q.GetSeen())
	if r == nil {
		return time.Now(), err
	}
	return r.At, nil
}

// Of returns what an order must carry to be bound to the desktop as it is in the record.
func Of(d *ledger.Desktop) string {
	return Revision{map[string]uint64{d.Spec.ID: d.Revision()}, time.Now()}.String()
}

// Undated is Of with no date, so that a description changes only when its desktop does.
func Undated(d *ledger.Desktop) string {
	return Revision{map[string]uint64{d.Spec.ID: d.Revision()}, time.UnixMicro(0)}.String()
}

// SeenDesktop reads the revision of an order for a desktop.
func SeenDesktop(q client.Order) (id string, _ *ledger.Seen, _ error) {
	r, err := Parse(q.GetSeen())
	if r == nil {
		return "", nil, err
	} else if len(r.Counts) != 1 {
		return "", nil, ErrMalformed(q.GetSeen())
	}
	id = slices.Collect(maps.Keys(r.Counts))[0]
	return id, r.Seen(id).Undated(), nil
}

// ErrIfAnother refuses an order that was meant for an earlier desktop of a resident's name.
func ErrIfAnother(q client.DesktopOrder, d *ledger.Desktop) error {
	id, _, err := SeenDesktop(q)
	if err != nil || d.Presence != ledger.Resident {
		return err
	}
	return ledger.Order{DesktopID: id}.Overtaken(d)
}

// Answer is GetRevision's.
func (r Revision) Answer() *apiv1.GetRevisionResponse {
	return &apiv1.GetRevisionResponse{Revision: r.String()}
}
