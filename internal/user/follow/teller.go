package follow

import (
	"errors"
	"io"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/user/gateway"
)

// A Teller prints what a user should know of, with the time.
type Teller struct {
	W       io.Writer
	refusal string // the latest, unless a move has been taken on since
	trip    bool   // the next measure is worth telling
}

// Tell suits Config.Notify.
func (t *Teller) Tell(e Event) {
	switch e.Kind {
	case Located, Entered:
		t.trip = true
	case Measured:
		if !t.trip {
			return
		}
		t.trip = false
	case Requested:
		t.refusal = ""
	case Refused:
		if t.refusal == e.Err.Error() { // a pin may last for weeks
			return
		}
		t.refusal = e.Err.Error()
	case Dropped:
		if errors.Is(e.Err, gateway.ErrRebooted) { // which has been told once for all
			return
		}
	}
	show.Line(t.W, "%s %s", time.Now().Format(time.TimeOnly), e)
}
