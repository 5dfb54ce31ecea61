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
	// sees one, and so on. It is "check" before the destination hashes the memory that it holds,
	// and "verify" before the source reads all of the paused memory.
	Name    string
	Desktop string
	Epoch   cluster.Epoch // the attempt's, except for those two
	Guest   guest.Guest   // for those two
}

func (h Hook) message(verb string, msg any) {
	if m, ok := msg.(handoff.Message); ok && h != nil {
		h(Step{Name: verb + " " + reflect.TypeOf(m).Name(), Desktop: m.Attempt().Desktop, Epoch: m.Attempt().Epoch})
	}
}

func (h Hook) checking(m *machine.Machine)  { h.memory("check", m) }
func (h Hook) verifying(m *machine.Machine) { h.memory("verify", m) }

func (h Hook) memory(name string, m *machine.Machine) {
	if h != nil {
		h(Step{Name: name, Desktop: m.Config().Desktop, Guest: m})
	}
}
