package history

import (
	"fmt"
	"time"
)

// A Stop is a time in which no process of a desktop was allowed to run. It lasted at least its Span.
type Stop struct {
	Span
	Desktop         string
	AtMost          Span    // from the last sighting of the run before to the first of the next
	Left, Came      string  // the nodes of those runs; Came is empty if the desktop never ran again
	WasEpoch, Epoch uint64  // likewise
	NewProcess      bool    `json:",omitempty"`
	Found           Instant // when the next run's process was first seen
	Booted          bool    `json:",omitempty"` // that process was not started to take over another's memory

	// Waiting has the nodes on which, as it began, a process was waiting to take over the memory.
	Waiting []string `json:",omitempty"`

	// Pages of the old process that are not zeros, those in which the new one differs, and those that have become zeros.
	Filled, Changed, Zeroed int `json:",omitempty"`
}

// Rebooted reports whether the desktop's next process booted. Rule Memory finds one that lost its memory otherwise.
func (s Stop) Rebooted() bool { return s.Booted }

func (s Stop) String() string {
	return fmt.Sprintf("%v to %v from %s, %s to %s in epoch %d, rebooted=%t", s.Length().Round(time.Millisecond),
		s.AtMost.Length().Round(time.Millisecond), Clock(s.From), s.Left, s.Came, s.Epoch, s.Rebooted())
}

// A Double is a moment at which two processes of a desktop were allowed to run.
type Double struct {
	At      Instant
	Desktop string
	Nodes   [2]string
}

// A Run is a time in which a desktop's process was seen to work at every look, whatever it was allowed to.
type Run struct {
	Span
	Sure    Span // without the first and last looks' intervals, in which it may have begun and ended
	Desktop string
	Node    string
}

// A Sample is what a node's daemon held at one time.
type Sample struct {
	At                      Instant
	Node                    string
	PID                     int
	Resident, Disk          int64 // bytes
	Descriptors, Goroutines int64
	Desktops                int64 // processes, running or not
}
