package follow

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/clock"
)

// The API is asked about a desktop that has been silent for a while, and again whenever the silence has grown by half, or by askEvery.
const (
	silentAfter = 3 * time.Second
	askEvery    = time.Minute
)

// unexplainedAfter is how long the user waits to be told of a silence with its reason. The API may take half a minute to fail.
const unexplainedAfter = 5 * time.Second

var errUnexplained = errors.New("the cluster has yet to say why")

// excuses say why a desktop in each state might not answer.
var excuses = map[apiv1.DesktopState]string{
	apiv1.DesktopState_DESKTOP_STATE_STOPPED:    "it is stopped, until an operator starts it",
	apiv1.DesktopState_DESKTOP_STATE_DOZING:     "it was going to sleep, and is waking",
	apiv1.DesktopState_DESKTOP_STATE_ASLEEP:     "it is asleep, and wakes once its node is reached",
	apiv1.DesktopState_DESKTOP_STATE_WAKING:     "it is waking",
	apiv1.DesktopState_DESKTOP_STATE_STARTING:   "it is starting",
	apiv1.DesktopState_DESKTOP_STATE_RECOVERING: "its machine has failed, and it will reboot on another",
	apiv1.DesktopState_DESKTOP_STATE_HELD:       "it is paused, or its machine has just failed",
	apiv1.DesktopState_DESKTOP_STATE_RUNNING:    "it is running, but out of reach from here",
}

// A silence is a stretch in which the desktop has not answered.
type silence struct {
	asked  time.Duration // its length when the API was last asked
	asking bool
	told   string // the latest reason
}

// listen tells how far away the desktop is, or finds out why it does not answer.
func (h *driver) listen(ctx context.Context) {
	s, length, trouble := &h.silence, h.gateway.Silence(), h.gateway.Trouble()
	switch {
	case length < silentAfter && trouble != "": // something answers for a guest that does not run
		if s.told != trouble {
			h.notify(Event{Kind: Silent, Err: errors.New(trouble), Halted: true})
		}
		s.told, s.asked = trouble, 0
	case length < silentAfter:
		if s.told != "" {
			h.notify(Event{Kind: Answering})
		}
		s.told, s.asked = "", 0
		if trip := h.gateway.RoundTrip(); trip > 0 {
			h.notify(Event{Kind: Measured, Site: h.place.Site, RoundTrip: trip})
		}
	case !s.asking && length >= s.asked+min(s.asked/2, askEvery):
		s.asking, s.asked = true, length
		h.tasks.Go(func() { h.inquire(ctx) })
	case s.told == "" && s.asking && length >= s.asked+unexplainedAfter-silentAfter && clock.Now().Sub(clock.Time(h.woke.Load())) >= unexplainedAfter:
		s.told = errUnexplained.Error()
		h.notify(Event{Kind: Silent, Err: errUnexplained})
	}
}

// endsSession reports whether the API's refusal to show the desktop is for good.
func endsSession(err error) bool {
	code := connect.CodeOf(err)
	return code == connect.CodePermissionDenied || code == connect.CodeNotFound && !client.Recoverable(err)
}

func (h *driver) inquire(ctx context.Context) {
	heard, _ := h.gateway.Place() // before the call, so that no move can make the answer seem old
	found, err := h.api.Again(ctx, h.first)
	if d := found.GetDesktop(); d.GetState() == apiv1.DesktopState_DESKTOP_STATE_RUNNING && d.GetEpoch() < uint64(heard.Epoch) {
		h.gateway.WentBack(heard)
	}
	if endsSession(err) {
		h.refusal.Store(&err)
		h.gateway.Close()
		return
	}
	why := "the cluster cannot be reached, or cannot reach it"
	switch {
	case found.GetDesktop().GetPoweredOff():
		why = "it has powered off, and a new connection will start it"
	case found.GetDesktop().GetState() == apiv1.DesktopState_DESKTOP_STATE_HELD && found.GetDesktop().GetTrouble() != "",
		found.GetDesktop().GetState() == apiv1.DesktopState_DESKTOP_STATE_UNKNOWN:
		why = found.GetDesktop().GetTrouble()
	case err == nil:
		why = excuses[found.GetDesktop().GetState()]
	case client.Refused(err) || client.KeptOut(err):
		why = client.Message(err)
	}
	h.report(ctx, func() {
		silent := min(h.gateway.Silence(), clock.Now().Sub(clock.Time(h.woke.Load())))
		if h.silence.asking = false; silent >= silentAfter && why != h.silence.told {
			h.silence.told = why
			h.notify(Event{Kind: Silent, Err: errors.New(why), Halted: err == nil && found.GetDesktop().GetState() != apiv1.DesktopState_DESKTOP_STATE_RUNNING})
		}
	})
}
