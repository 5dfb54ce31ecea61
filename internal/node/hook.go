package node

import (
	"reflect"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/host/machine"
)

// A Hook is called at each step of a cutover, from any goroutine, and the step waits for it.
// It lets a test strike in a window of a millisecond. The driftdesk command sets none.
type Hook func(Step)

// A Step is a point in a cutover.
type Step struct {
	// Name is "send Ready" before a handoff.Ready leaves, "received Ready" before the agent
	// sees one, and so on. It is "check" before the destination hashes the memory that it holds.
	Name    string
	Desktop string
	Epoch   cluster.Epoch // the attempt's, except for "check"
	Guest   guest.Guest   // for "check"
}

func (h Hook) message(verb string, msg any) {
	if m, ok := msg.(handoff.Message); ok && h != nil {
		h(Step{Name: verb + " " + reflect.TypeOf(m).Name(), Desktop: m.Attempt().Desktop, Epoch: m.Attempt().Epoch})
	}
}

func (h Hook) checking(m *machine.Machine) {
	if h != nil {
		h(Step{Name: "check", Desktop: m.Config().Desktop, Guest: m})
	}
}
