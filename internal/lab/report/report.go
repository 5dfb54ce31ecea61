// Package report is the result of a lab run, in the JSON form that docs/dev/scenarios.md and internal/lab/README.md define.
package report

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"time"
)

// A Report says what happened in one run of a scenario.
type Report struct {
	Scenario  string  `json:"scenario"`
	Seed      int64   `json:"seed"`
	TimeScale float64 `json:"time_scale"`

	// Simulated means that desktops and links were byte counts on a virtual clock. Nothing was checked, and freezes are forecasts.
	Simulated bool `json:"simulated,omitempty"`

	// Valid is false when the figures cannot be trusted. Invalid then says why.
	Valid   bool     `json:"valid"`
	Invalid []string `json:"invalid"`

	Shaper          string `json:"shaper"`
	ShaperLateness  Millis `json:"shaper_p99_lateness_ms"`
	DataFS          string `json:"data_fs"`
	SharedProcesses bool   `json:"shared_processes"`     // small desktops had one on each node between them
	LongestSync     Millis `json:"longest_sync_ms"`      // of one block, by the lab itself, on the disk that all nodes share
	LongestDiskWait Millis `json:"longest_disk_wait_ms"` // of any desktop, with no fault to explain it

	Moves      []Move      `json:"moves"`
	Phases     []Phase     `json:"phases"`
	Faults     []Fault     `json:"faults"`
	Outages    []Outage    `json:"outages"`
	Waiting    *Service    `json:"while_waiting,omitempty"` // over all measured moves
	Checked    Checked     `json:"checked"`
	Violations []Violation `json:"violations"`

	// Only a calendar's report has these.
	Trips               []Trip `json:"trips,omitzero"`
	MovedWhileConnected *int   `json:"moved_while_connected,omitempty"` // moves away from a connected user that nobody asked for

	// Waking is the median time from a user's dialing a sleeper until it ran, on real nodes. A trip home that finds a sleeper there counts it.
	Waking Millis `json:"waking_ms,omitempty"`

	// CopyAges is of all desktops' off-site copies, through the measured part of a simulated calendar.
	CopyAges *Ages `json:"copy_age_minutes,omitempty"`
}

// Ages are percentiles, in true minutes.
type Ages struct {
	P50 int `json:"p50"`
	P95 int `json:"p95"`
	P99 int `json:"p99"`
	Max int `json:"max"`

	// CatchUp is the longest from the end of a cut until a copy was renewed. Those that waited for that are in no percentile.
	CatchUp int `json:"longest_catch_up"`
}

// Millis is a duration that JSON shows in milliseconds.
type Millis time.Duration

// MarshalJSON rounds up to a whole millisecond, so that nothing looks quicker than it was.
func (m Millis) MarshalJSON() ([]byte, error) {
	return json.Marshal(int64((time.Duration(m) + time.Millisecond - 1) / time.Millisecond))
}

// An Outcome is how a request ended.
type Outcome string

// The outcomes.
const (
	Arrived    Outcome = "arrived"
	Refused    Outcome = "refused"
	Failed     Outcome = "failed"
	Late       Outcome = "late"
	Superseded Outcome = "superseded"
	Skipped    Outcome = "skipped"

	// Asleep is an arrival of a sleeper, which has neither a pause nor a cutover.
	Asleep Outcome = "arrived-asleep"
)

// A Move is one request and what came of it.
type Move struct {
	Desktop      string   `json:"desktop"`
	Group        string   `json:"group"`
	Phase        string   `json:"phase"`
	Day          int      `json:"day,omitempty"` // from 1, where several are simulated, or a calendar's
	Measured     bool     `json:"measured"`
	From         string   `json:"from"`
	To           string   `json:"to"`
	Expect       string   `json:"expect"`
	Outcome      Outcome  `json:"outcome"`
	Reason       string   `json:"reason"`
	At           Millis   `json:"at_ms"`   // when it was due, from the start of the phase
	Took         Millis   `json:"took_ms"` // from then
	Pauses       []Millis `json:"pauses_ms"`
	Outage       Millis   `json:"outage_ms,omitempty"` // the longest stop that began as one of those, and that a fault took over
	SpeedPercent float64  `json:"speed_percent"`
	WireBytes    uint64   `json:"wire_bytes"`

	// These are missing for a desktop with no user.
	UserWaits     []Millis `json:"user_waits_ms,omitempty"`   // the most that each pause added to the user's usual round trip
	UserWaitFault *int     `json:"user_wait_fault,omitempty"` // an index into Report.Faults, of one that explains some of that
	Waiting       *Service `json:"while_waiting,omitempty"`
}

// Service is what users got from desktops that had yet to arrive.
type Service struct {
	KbitS float64 `json:"kbit_s"`
	P50   Millis  `json:"round_trip_p50_ms,omitempty"`
	P99   Millis  `json:"round_trip_p99_ms,omitempty"`
}

// NewService sums up a wait in which so many bytes came, with samples of its round trip. It returns nil for no wait.
func NewService(waited time.Duration, bytes int64, trips []time.Duration) *Service {
	if waited <= 0 {
		return nil
	}
	s := &Service{KbitS: math.Round(float64(bytes)*8/100/waited.Seconds()) / 10}
	if len(trips) > 0 {
		slices.Sort(trips)
		s.P50, s.P99 = Millis(percentile(trips, 50)), Millis(percentile(trips, 99))
	}
	return s
}

// A Phase is one repeat of one of the scenario's phases.
type Phase struct {
	Name   string             `json:"name"`
	Length Millis             `json:"length_ms"`
	Links  map[string]Traffic `json:"links"`
	Nodes  map[string]Usage   `json:"nodes"`
}

// Usage is what a node's daemon took from the machine, sampled once a second.
type Usage struct {
	CPU             Millis `json:"cpu_ms"`
	BusiestSecond   Millis `json:"busiest_second_cpu_ms"`
	PeakAnonBytes   int64  `json:"peak_anon_bytes"`
	MedianAnonBytes int64  `json:"median_anon_bytes"`
}

// A Traffic counts the bytes that crossed a site's uplink.
type Traffic struct {
	UpBytes   uint64 `json:"up_bytes"`
	DownBytes uint64 `json:"down_bytes"`
}

// A Fault is one that the lab injected.
type Fault struct {
	Kind   string `json:"kind"`
	Target string `json:"target"`
	Phase  string `json:"phase"`
	At     Millis `json:"at_ms"` // from the start of the phase
	For    Millis `json:"for_ms"`
}

// A Cause is the way in which a fault explains an outage.
type Cause string

// The causes.
const (
	OwnerFault Cause = "owner-fault" // the fault hit the node that owned the desktop
	InDoubt    Cause = "in-doubt"    // a site lost every path while ownership was passing
)

// An Outage is a stop or a disk wait that the lab's own fault log explains.
type Outage struct {
	Desktop  string `json:"desktop"`
	Cause    Cause  `json:"cause"`
	Fault    int    `json:"fault"` // an index into Report.Faults
	Rebooted bool   `json:"rebooted"`
	Length   Millis `json:"ms"`
}

// Checked says how much evidence stands behind an empty list of violations.
type Checked struct {
	CutoversCompared int `json:"cutovers_compared"`
	WakingsCompared  int `json:"wakings_compared,omitempty"`
	WritesAcked      int `json:"writes_acked"`
	WritesReadBack   int `json:"writes_read_back"`

	KeysAnswered int   `json:"keys_answered"` // of those that users typed
	OutputBytes  int64 `json:"output_bytes"`  // that they got
	RebootsTold  int   `json:"reboots_told"`
}

// Add counts more evidence.
func (c *Checked) Add(more Checked) {
	c.CutoversCompared += more.CutoversCompared
	c.WakingsCompared += more.WakingsCompared
	c.WritesAcked += more.WritesAcked
	c.WritesReadBack += more.WritesReadBack
	c.KeysAnswered += more.KeysAnswered
	c.OutputBytes += more.OutputBytes
	c.RebootsTold += more.RebootsTold
}

// A Violation is a broken promise.
type Violation struct {
	Promise string `json:"promise"`
	Desktop string `json:"desktop"`
	Detail  string `json:"detail"`
}

func (v Violation) String() string {
	return strings.TrimSpace(v.Promise+" "+v.Desktop) + ": " + v.Detail
}

// Invalidate notes a reason not to trust the run's figures.
func (r *Report) Invalidate(reason string) { r.Valid, r.Invalid = false, append(r.Invalid, reason) }

// CheckLinks invalidates the run if its links were not as the scenario says.
func (r *Report) CheckLinks() {
	const mostLateness = 5 * time.Millisecond
	if r.Shaper == "none" {
		r.Invalidate("links were not shaped, which needs root")
	}
	if p99Lateness := time.Duration(r.ShaperLateness); p99Lateness > mostLateness {
		r.Invalidate(fmt.Sprintf("the shaper's p99 lateness was %v, over %v", p99Lateness, mostLateness))
	}
}

// Err says why the run did not pass, or is nil if it was valid and broke no promise.
func (r *Report) Err() error {
	switch {
	case len(r.Violations) > 0:
		return fmt.Errorf("%d violations, the first being %v", len(r.Violations), r.Violations[0])
	case !r.Valid:
		return fmt.Errorf("the run is not valid: %s", strings.Join(r.Invalid, "; "))
	}
	return nil
}

// Save writes the report to a file. Empty lists are written as [], not null.
func (r Report) Save(path string) error {
	r.Moves = append([]Move{}, r.Moves...)
	for i := range r.Moves {
		r.Moves[i].Pauses = orEmpty(r.Moves[i].Pauses)
	}
	r.Invalid, r.Phases, r.Faults = orEmpty(r.Invalid), orEmpty(r.Phases), orEmpty(r.Faults)
	r.Outages, r.Violations = orEmpty(r.Outages), orEmpty(r.Violations)
	data, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return fmt.Errorf("encode the report: %w", err)
	}
	return os.WriteFile(path, append(data, '\n'), 0o600)
}

func orEmpty[T any](list []T) []T {
	if list == nil {
		return []T{}
	}
	return list
}
