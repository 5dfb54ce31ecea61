package history

import (
	"slices"
	"strings"
	"time"
)

// The exit codes of driftdesk that the rules tell apart.
const (
	ExitRefused     = 3
	ExitUnavailable = 4
)

// Remembered is how many of a desktop's latest requests the cluster must recognise.
const Remembered = 12

// A Verb is what a Command does about a move.
type Verb string

// The verbs.
const (
	Request Verb = "request"
	Repeat  Verb = "repeat" // an earlier request, with its ID
	Reuse   Verb = "reuse"  // an earlier request's ID, for another destination
	Cancel  Verb = "cancel"
	Watch   Verb = "watch"
	Prepare Verb = "prepare"
	Show    Verb = "show"
)

// A Command is one that a desktop's operator ran until it was answered. Those of one desktop do not overlap.
type Command struct {
	Span
	Desktop string
	Verb    Verb
	ID      string `json:",omitempty"` // of the move
	Place   string `json:",omitempty"` // a site or a node
	Outcome
	Move  *Move  `json:",omitempty"`
	Shown *Shown `json:",omitempty"`
}

// An Outcome is how the last try of a command ended.
type Outcome struct {
	Via      string // the node that it called
	Tries    int
	Answered bool   // otherwise the audit ran out of patience
	Exit     int    `json:",omitempty"`
	Err      string `json:",omitempty"` // the last line of its standard error, if it failed
}

// Granted reports whether the command was answered, and exited with 0.
func (o Outcome) Granted() bool { return o.Answered && o.Exit == 0 }

// The states of a move that has ended, and those of a desktop that the rules tell apart.
const (
	Arrived    = "MOVE_STATE_ARRIVED"
	Refused    = "MOVE_STATE_REFUSED"
	Failed     = "MOVE_STATE_FAILED"
	Cancelled  = "MOVE_STATE_CANCELLED"
	Superseded = "MOVE_STATE_SUPERSEDED"
	Skipped    = "MOVE_STATE_SKIPPED"

	Running = "DESKTOP_STATE_RUNNING"
	Stopped = "DESKTOP_STATE_STOPPED"
	Held    = "DESKTOP_STATE_HELD"
	Unsure  = "DESKTOP_STATE_UNKNOWN"
)

// A Move is part of what `driftdesk move --json` prints.
type Move struct {
	ID, From, To, State string
	ToNode              string    `json:"to_node,omitempty"`
	Reason              string    `json:",omitempty"`
	Requested, Ended    time.Time `json:",omitzero"`
	Freeze              Duration  `json:",omitzero"`
	Source, Destination Sums      `json:",omitzero"`
	Sent                int64     `json:"bytes_sent,string,omitempty"`
	InDoubt             bool      `json:"in_doubt,omitempty"`
	Attempts            int       `json:",omitempty"`
	SourceReplicas      []string  `json:"source_replicas,omitempty"`
	Replicas            []string  `json:"destination_replicas,omitempty"`
}

// Over reports whether the move has ended.
func (m *Move) Over() bool {
	switch m.State {
	case Arrived, Refused, Failed, Cancelled, Superseded, Skipped:
		return true
	}
	return false
}

// Drains reports whether a site made the move by itself.
func (m *Move) Drains() bool { return strings.HasPrefix(m.ID, "drain-") }

// Sums are one side's checksums at the pause.
type Sums struct{ Memory, Disk string }

// Shown is part of what `driftdesk desktop show --json` prints.
type Shown struct {
	State, Site, Host, User string
	Epoch                   uint64    `json:",string"`
	Memory                  uint64    `json:"memory_bytes,string"`
	Pin                     *struct{} `json:",omitempty"`
	Moves                   []Move    `json:",omitempty"`
	Stalls                  []Stall   `json:",omitempty"`
}

// Sighting returns where the answer says that the desktop is.
func (s *Shown) Sighting(desktop string, span Span) Sighting {
	return Sighting{span, desktop, s.State, s.Site, s.Host, s.Epoch, slices.ContainsFunc(s.Moves, func(m Move) bool { return m.InDoubt })}
}

// A Stall is a long stop, as the cluster reports it.
type Stall struct {
	Ended    time.Time
	Length   Duration
	Rebooted bool `json:",omitempty"`
}

// A Duration is written as text, such as "0.25s".
type Duration time.Duration

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(time.Duration(d).String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	*d = Duration(parsed)
	return err
}

// A Sighting is where `driftdesk desktop show` says that a desktop is.
type Sighting struct {
	Span
	Desktop           string
	State, Site, Host string
	Epoch             uint64
	InDoubt           bool `json:",omitempty"` // it says that a move may have arrived
}

// A Trip is an answer of `driftdesk desktop ready` that a desktop is ready, and the move that was then made.
type Trip struct {
	Span
	Desktop, Site string
	Within, Lacks int64   // bytes: what was asked, and what was said
	Compared      Instant // as of which it was said
	Move          Move
}

// An Order is one that the network held back, while later orders for the same thing were given and answered.
type Order struct {
	Span
	Desktop       string // empty for a site, a node or an image
	Delayed       string // the command
	Later         string // those that overtook it
	Heard         bool   // the node answered it, once it was let through
	Before, After string // what it was shown as, before it was let through and some time after
}
