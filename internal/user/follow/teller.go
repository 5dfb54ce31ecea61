package follow

import (
	"errors"
	"io"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/user/gateway"
)

// A Teller prints what a user should know of, with the time. While the desktop is silent, its last line says why.
type Teller struct {
	W       io.Writer
	refusal string // the latest, unless a move has been taken on since
	trip    bool   // the next measure is worth telling
	silence Event  // zero while the desktop answers
	route   Event  // that has yet to be told, or zero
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
	case Routed:
		if t.silence.Halted { // the client tries one gateway after another for as long as that lasts
			t.route = Event{Kind: Routed, Gateway: e.Gateway, TCP: e.TCP}
			return
		}
	case Silent:
		t.silence = e
	case Answering, Rebooted, Started:
		t.silence = Event{}
	}
	if t.route.Kind != 0 && !t.silence.Halted {
		t.print(t.route)
		t.route = Event{}
	}
	if t.print(e); t.silence.Kind != 0 && e.Kind != Silent {
		t.print(t.silence)
	}
}

func (t *Teller) print(e Event) { show.Line(t.W, "%s %s", time.Now().Format(time.TimeOnly), e) }
