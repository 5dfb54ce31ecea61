// Package scenario reads the files that docs/dev/scenarios.md defines, and turns one
// and a seed into a plan: every desktop, its profiles, and every request.
package scenario

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A Scenario is a valid description of a world, with its defaults filled in and its names resolved.
type Scenario struct {
	Name          string
	Seed          int64
	FailoverAfter time.Duration
	TimeScale     float64
	Sites         []Site // a counted site appears once for each
	Groups        []*Group

	// A scenario has phases or a calendar.
	Phases   []*Phase
	Calendar *Calendar
}

// Images says what a site holds of the base images when a run starts.
type Images string

// The states of a site's images.
const (
	AllImages     Images = "all"
	StaleImages   Images = "stale"   // only an older version, under the same name
	CorruptImages Images = "corrupt" // a layer's bytes don't match its hash
	NoImages      Images = "none"
)

// A Site is a group of nodes behind one uplink.
type Site struct {
	Name         cluster.Site
	Nodes        int
	UplinkMbit   float64 // outwards
	DownlinkMbit float64 // inwards
	Queue        time.Duration
	Delay        time.Duration
	Jitter       time.Duration
	LossPercent  float64
	LossBurst    float64
	OtherMbit    float64
	Images       Images
}

// A Group is a number of desktops with one profile.
type Group struct {
	Name    string
	Count   int
	Sites   []cluster.Site // dealt in turn
	Habit   *Habit         // nil if its desktops never move, or if there is no calendar
	profile *profile

	SleepAfter time.Duration // in true time; zero if its desktops never sleep
}

// Trace returns the name of the one that the group's desktops boot from, if any.
func (g *Group) Trace() string { return g.profile.least.Trace }

// A Phase is a stretch of a run.
type Phase struct {
	Name     string
	Length   time.Duration
	Repeat   int
	Shaped   bool
	Measured bool
	Deadline time.Duration
	Churns   []Churn
	Moves    []*Move
	Faults   []*Fault
	Events   []*Fault // which come at their times, whatever else is in force
	profiles map[*Group]*profile
}

// A Churn is hours of use by a group's desktops: a share of their pages and blocks, each rewritten whole.
type Churn struct {
	Group          *Group
	MemoryPercent  float64
	OverlayPercent float64

	// Over spreads the writes evenly over this span from the phase's start.
	// If it is zero, they are all written before the phase's clock starts.
	Over time.Duration

	// RecurringPercent is the share of those pages and blocks that are written again until Over has passed.
	// Once one has been written, its next write comes at random, after [Scenario.RecurEvery] on average.
	RecurringPercent float64
}

// LabTime returns the time on the lab's clock that stands for a true one.
func (s *Scenario) LabTime(d time.Duration) time.Duration {
	return time.Duration(float64(d) / s.TimeScale)
}

// RecurEvery is the mean time between two writes of a recurring page or block: a true hour.
func (s *Scenario) RecurEvery() time.Duration { return s.LabTime(time.Hour) }

// The destinations that depend on the desktop. They are not valid names, so no site has them.
const (
	Previous cluster.Site = "<previous>" // where it last came from
	Home     cluster.Site = "<home>"     // where it began
)

// A Move asks for some of a group's desktops to move.
type Move struct {
	Group      *Group
	Percent    float64
	To         []cluster.Site
	SiteZipf   float64
	Sticky     bool
	At, Over   time.Duration
	Notice     time.Duration
	WrongHints float64 // the mean number, for each request, of hints that name some other site
	Expect     string
}

// A Kind is a kind of fault.
type Kind string

// The kinds of fault.
const (
	Kill        Kind = "kill"
	PowerLoss   Kind = "power-loss"
	Wipe        Kind = "wipe"
	Rollback    Kind = "rollback"
	Pause       Kind = "pause"
	KillDaemon  Kind = "kill-daemon"
	PauseDaemon Kind = "pause-daemon"
	DiskFull    Kind = "disk-full"
	SlowDisk    Kind = "slow-disk"
	IsolateNode Kind = "isolate-node"
	IsolateSite Kind = "isolate-site"
	Cut         Kind = "cut"
	CutOneWay   Kind = "cut-one-way"
	SlowLink    Kind = "slow-link"

	// Only events have these, and only a calendar's a patch.
	PowerCut Kind = "power-cut" // every node of a site at once
	Patch    Kind = "patch"
)

var (
	nodeKinds = []Kind{Kill, PowerLoss, Wipe, Rollback, Pause, KillDaemon, PauseDaemon, DiskFull, SlowDisk, IsolateNode}
	linkKinds = []Kind{IsolateSite, Cut, CutOneWay, SlowLink}
)

// OnNode reports whether the fault hits one node, rather than a site's uplink.
func (k Kind) OnNode() bool { return slices.Contains(nodeKinds, k) }

// Excuses reports whether the fault may explain a stop or a wait of the desktops on its node.
func (k Kind) Excuses() bool { return k.OnNode() && k != SlowDisk }

// Between reports whether the fault separates the two ends of a move.
func (k Kind) Between() bool { return k == Cut || k == CutOneWay }

// A Role is a node's part in a move.
type Role string

// The roles.
const (
	Source          Role = "source"
	Destination     Role = "destination"
	SourcePeer      Role = "source-peer"
	DestinationPeer Role = "destination-peer"
)

// A Stage is a part of a move.
type Stage string

// The stages.
const (
	Precopy      Stage = "precopy"
	Cutover      Stage = "cutover"
	AfterCutover Stage = "after-cutover"
)

// A Fault is something that breaks, and when.
type Fault struct {
	Kind Kind

	// The target is a role in a move, or else one of Nodes.
	Role  Role
	Nodes []cluster.Node
	// Sites is set if the target is a name, which a link fault hits whole. It is empty for "any".
	Sites []cluster.Site

	// The fault starts at an instant in a move's Stage, or if that is empty, At a time in the phase.
	Stage Stage
	At    time.Duration

	For, Every time.Duration
	Mbit       float64
	Sync       time.Duration // what a slow disk adds to each
}

// NeedsMove reports whether the fault can start only while a move is in flight.
func (f *Fault) NeedsMove() bool { return f.Stage != "" || f.Role != "" || f.Kind.Between() }
