package history

import "time"

// The versions of values that carry none. A value that was never written has version 0.
const (
	Garbled = -1 // no client wrote it
	Zeros   = -2
)

// ZeroEvery says which versions of a cell are zeros: the positive multiples of it.
const ZeroEvery = 7

// Block is the size of the largest cell that is written whole or not at all.
const Block = 4096

// An Access is a read or a write of neighbouring cells of a desktop's disk.
// Each cell has one writer, who numbers its versions from 1, and any number of readers.
type Access struct {
	Span
	Desktop  string
	Via      string // the node on whose machine `driftdesk disk serve` ran
	Write    bool   `json:",omitempty"`
	Export   bool   `json:",omitempty"` // the read was by `driftdesk desktop export`
	Cell     int    // the first
	Versions []int  // written or found, one for each cell
	Err      string `json:",omitempty"`
}

// The services of a desktop.
const (
	KV      = "kv"
	Echo    = "echo"
	Web     = "web"
	Console = "console"
)

// BadReply begins the Err of an Exchange whose reply was not the right one.
const BadReply = "bad reply"

// Ring is how many keys a connection to kv writes in turn.
const Ring = 64

// An Exchange is a request to a service, and its reply. One that fails is the last of its connection.
// A request to kv increments a counter, and replaces the value that the connection wrote Ring requests before.
type Exchange struct {
	Span
	Desktop, Service string
	Number           int    // on its connection, from 1; also the version that it writes
	Count            int    `json:",omitempty"` // the counter's new value
	Replaced         int    `json:",omitempty"` // the version that it found
	Err              string `json:",omitempty"`
}

// A Notice is something that `driftdesk connect` told the user.
type Notice struct {
	At               Instant
	Desktop, Service string
	Text             string
}

// Notes are what a page found when it opened the notes of a new boot.
type Notes struct {
	At          Instant
	Desktop     string
	Saved, Sent int  // the highest revisions that were ever shown as saved, and typed
	Found       int  // the revision
	Intact      bool // the text is that revision's
}

// A Line is one that the small guest's selfcheck printed on its console.
type Line struct {
	At      Instant
	Desktop string
	Text    string
}

// CutWithin is how long a token may work after every site has heard that it is revoked.
const CutWithin = time.Second

// A Loan is the life of a second token of a desktop's user, which is issued, used and revoked.
type Loan struct {
	Span
	Desktop  string
	Unused   string  `json:",omitempty"` // why it could not be issued or used
	Refused  bool    `json:",omitempty"` // and whether that was a refusal
	Revoking Span    // the command that revoked it
	Heard    bool    // by every site, as that command said
	LastUsed Instant // when the last request that was answered was sent
	Ended    Instant // when its `connect` exited
	Exit     int
	Reopened bool `json:",omitempty"` // it still opened a connection a second after all had heard
}
