package ledger

import (
	"fmt"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// The events by which one site tells of another, which cannot record its own silence.
const (
	ActionSiteSilent  = "site.silent"
	ActionSiteAnswers = "site.answers"
)

// NoteSilence records that another site has stopped answering, or with End that it answers again. Nothing but the history depends on it.
type NoteSilence struct {
	Site cluster.Site
	End  bool
}

func (NoteSilence) needs() int { return Version6 }

func (c NoteSilence) apply(t *txn) error {
	switch {
	case slices.Contains(t.Silent, c.Site) != c.End:
		return ErrStale
	case c.End:
		t.Silent = Except(t.Silent, c.Site)
		t.note(Event{Action: ActionSiteAnswers, Subject: string(c.Site), Detail: fmt.Sprintf("%s hears from it again", t.Site)})
	default:
		t.Silent = append(Except(t.Silent, t.Lost()...), c.Site)
		t.note(Event{Action: ActionSiteSilent, Subject: string(c.Site), Detail: fmt.Sprintf("%s has had no answer from it for half a minute", t.Site)})
	}
	return nil
}
