package history

import (
	"fmt"
	"strings"
	"time"
)

// A Kind is a kind of fault.
type Kind string

// The kinds of fault that strike a node. Those that a scenario has too have the same names there.
const (
	Kill          Kind = "kill"
	PowerLoss     Kind = "power-loss"
	Wipe          Kind = "wipe"
	Rollback      Kind = "rollback"
	Snapshot      Kind = "snapshot" // the short pause in which a node's disk is copied for a Rollback
	Pause         Kind = "pause"
	KillDaemon    Kind = "kill-daemon"
	StopDaemon    Kind = "stop-daemon" // with SIGTERM
	Upgrade       Kind = "upgrade"     // StopDaemon, and a start on the new binary
	PauseDaemon   Kind = "pause-daemon"
	KillDesktops  Kind = "kill-desktops"
	DiskFull      Kind = "disk-full"
	IsolateNode   Kind = "isolate-node"
	Starve        Kind = "starve" // the daemon gets the processor a quarter of the time
	SlowDisk      Kind = "slow-disk"
	LossyPort     Kind = "lossy-port"
	HungDisk      Kind = "hung-disk"      // no sync returns
	OffWAN        Kind = "off-wan"        // the node reaches only its own site
	CutNeighbours Kind = "cut-neighbours" // two nodes of a site reach all but each other
)

// The kinds of fault that strike a site.
const (
	SitePowerLoss Kind = "site-power-loss"
	IsolateSite   Kind = "isolate-site"
	Cut           Kind = "cut" // between two sites, which still reach the others
	CutOneWay     Kind = "cut-one-way"
	SlowLink      Kind = "slow-link"
)

// The kinds that must cost users nothing. The last two are an operator's work.
const (
	RottenLayer Kind = "rotten-layer" // a node's copy of the image has wrong bytes in many blocks
	LongCut     Kind = "long-cut"     // of a site from the others, with its users on its LAN; the link then flaps
	Drain       Kind = "drain"        // of a node
	PauseMoves  Kind = "pause-moves"  // at a site
)

// ExcusesNothing reports whether the kind is one of those.
func (k Kind) ExcusesNothing() bool {
	return k == RottenLayer || k == LongCut || k == Drain || k == PauseMoves
}

// Fatal reports whether the fault ends the processes of the desktops that it strikes.
func (k Kind) Fatal() bool {
	return k == Kill || k == PowerLoss || k == SitePowerLoss || k == KillDesktops || k.LosesDisk()
}

// LosesDisk reports whether the node comes back without data that it had synced.
func (k Kind) LosesDisk() bool { return k == Wipe || k == Rollback }

// Sickens reports whether the node goes on answering, though badly.
func (k Kind) Sickens() bool { return k == Starve || k.StallsSyncs() || k == LossyPort }

// StallsSyncs reports whether only the node's syncs are late, for which no user may have to wait.
func (k Kind) StallsSyncs() bool { return k == SlowDisk || k == HungDisk }

// Detoured reports whether the fault cuts a node's paths, and leaves it a way round.
func (k Kind) Detoured() bool { return k == OffWAN || k == CutNeighbours }

// OnUplink reports whether the fault leaves every node and LAN as it is.
func (k Kind) OnUplink() bool { return k == IsolateSite || k == Cut || k == CutOneWay || k == SlowLink }

// OnSite reports whether the fault's target is a site.
func (k Kind) OnSite() bool { return k == SitePowerLoss || k == PauseMoves || k.OnUplink() }

// A Fault is one injected fault.
type Fault struct {
	Span
	Repaired Instant // when the whole cluster was well again
	Noticed  Instant `json:",omitempty"` // when an alarm was seen to name a sick node, if the audit looked
	Kind     Kind
	Target   string // a node or a site
	Other    string `json:",omitempty"` // the second site or node of a cut
}

// Strikes reports whether the fault stops a node, harms it, or takes it from its site.
func (f Fault) Strikes(node string) bool {
	return f.Target == node || f.Kind == CutNeighbours && f.Other == node || f.Kind == SitePowerLoss && f.Target == Site(node)
}

// Touches reports whether the fault is at a site, or on its uplink.
func (f Fault) Touches(site string) bool {
	return site != "" && (Site(f.Target) == site || f.Other == site)
}

// Felt is the fault's span, and the repairs that follow it.
func (f Fault) Felt() Span { return Span{f.From, max(f.To, f.Repaired)} }

func (f Fault) String() string {
	return fmt.Sprintf("%s of %s from %s for %v", f.Kind, strings.TrimSpace(f.Target+" "+f.Other), Clock(f.From), f.Length().Round(time.Millisecond))
}

// A Loss is the end of a site. Its power is cut, it is declared lost, and in the end it is switched on again.
type Loss struct {
	At   Instant
	Site string
}

// Recovered is the disk of a lost site's desktop, as `desktop recover` brought it back.
type Recovered struct {
	At       Instant
	Desktop  string
	AsOf     Instant // the moment that the command said it would go back to
	Versions []int   // of the cells that lie within one block, from the first
}
