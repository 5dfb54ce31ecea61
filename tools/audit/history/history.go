// Package history is what an audit records: what clients sent and got back, what ran where, and the faults.
package history

import "time"

// A History is a whole log. Records of one desktop and one client are in order of time.
type History struct {
	Settings   []Settings
	Desktops   []Desktop
	Stages     []Stage
	Faults     []Fault
	Failures   []Failure
	Commands   []Command
	Sightings  []Sighting
	Orders     []Order
	Trips      []Trip
	Exchanges  []Exchange
	Notices    []Notice
	Notes      []Notes
	Lines      []Line
	Loans      []Loan
	Accesses   []Access
	Losses     []Loss
	Recoveries []Recovered
	Stops      []Stop
	Doubles    []Double
	Runs       []Run
	Samples    []Sample
}

// Settings are those of the run.
type Settings struct {
	Seed          uint64
	FailoverAfter time.Duration
}

// A Stage is a part of the run, which lasts until the next begins.
type Stage struct {
	At   Instant
	Name string
}

// Epilogue names the stage from which on the audit stops desktops on purpose.
const Epilogue = "rebooting and erasing"

// A Role says how a desktop is used.
type Role string

// The roles.
const (
	Quiet   Role = "quiet"   // a stand-in whose disk the audit writes over NBD
	Busy    Role = "busy"    // a stand-in that writes its own disk, and saves notes
	Large   Role = "large"   // a busy one that is large enough to be loaded ahead
	Linux   Role = "linux"   // a virtual machine that checks its own memory and disk
	Ordered Role = "ordered" // nobody connects to it, and operators stop, start, move, delete and restore it
)

// HotPages is how many pages of a stand-in's memory ever change, besides its first and those of its services.
const HotPages = 64

// A Desktop is one that the audit has created.
type Desktop struct {
	Name string
	Role Role
}

// A Rule is a promise that can be broken.
type Rule string

// The rules, which README.md describes.
const (
	OneOwner    Rule = "one-owner"
	Epochs      Rule = "epochs"
	Disk        Rule = "disk"
	Checksums   Rule = "checksums"
	Memory      Rule = "memory"
	Stream      Rule = "stream"
	Connection  Rule = "connection"
	StaleOutput Rule = "stale-output"
	SavedNotes  Rule = "notes"
	Tokens      Rule = "tokens"
	Freeze      Rule = "freeze"
	Wait        Rule = "wait"
	Recovery    Rule = "recovery"
	Requests    Rule = "requests"
	Outcomes    Rule = "outcomes"
	Reports     Rule = "reports"
	Orders      Rule = "orders"
	Ready       Rule = "ready"
	Placement   Rule = "placement"
	Erasure     Rule = "erasure"
	LostSite    Rule = "lost-site"
	Daemons     Rule = "daemons"
	Evidence    Rule = "evidence"
)

// A Failure is a breach of a rule. One that is in the log needed no other record to be seen, such as a daemon's crash.
type Failure struct {
	At      Instant
	Rule    Rule
	Desktop string `json:",omitempty"`
	Detail  string
}
