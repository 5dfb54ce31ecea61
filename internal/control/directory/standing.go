package directory

import (
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/port"
)

// A site that was declared lost may come back, and its desktops may have been recovered elsewhere. It must not run them (R4).

const (
	// lostFile is in the data folder of a node that has heard that its site is lost.
	lostFile = "lost"

	// outlivedFile is in that of a node whose forced ledger has given way to the one from which it forked.
	outlivedFile = "outlived"

	// askAfter is how long a node must have been without a lease to ask. Declaring its site lost takes longer.
	askAfter = 3 * time.Second

	// A node asks a few sites at a time, and goes on if none has answered within askFor, since a site that is cut off runs the desktops that no other could boot.
	askSites  = 3
	askRepeat = 100 * time.Millisecond
	askFor    = 600 * time.Millisecond

	// tellEvery is how often a leader tells the nodes of lost sites, for as long as they are in the roster.
	tellEvery = 2 * time.Second
)

// ErrSiteLost is why the daemons of a site that has been declared lost stop.
var ErrSiteLost = errors.New("an operator has declared this node's site lost, so it runs no desktop, and leaves its data as it is")

// ErrOutlived is why the daemon of a node stops whose forced ledger has given way.
var ErrOutlived = errors.New("'site recover' restarted the ledger on this node, but the site's other nodes have gone on with a quorum and a later one; " +
	"this node's files are as they were: to have it follow them, move its data folder aside, but for any keys in it, and start it on an empty one")

// Lost tells a node that an operator has declared it lost, or from another site, its site. It may have left the ledger before that entry reached it.
type Lost struct {
	Proof cluster.Proof `cbor:",omitzero"` // for a site
}

// The messages by which a node asks whether another site is there, and still counts its own. One that does not answers any message with Lost.
type (
	// AmILost asks.
	AmILost struct {
		Nonce uint64

		// For, if it is set, is the node that asks, and wants the lease between sites. Lease is the length that the answer grants (R10).
		For   cluster.Node  `cbor:",omitempty"`
		Lease time.Duration `cbor:",omitempty"`

		// Waits means that the grant promises a wait of that length after any loss, and so after any waiver (R14).
		// Confirm, in a grant, asks to hear once the holder's ledger has that promise. In a later request it says so.
		Waits   bool   `cbor:",omitempty"`
		Confirm uint64 `cbor:",omitempty"`

		// Owes means that the site that answers has revocations that the other has yet to record, so that its lease lets no user in (R13).
		Owes bool `cbor:",omitempty"`

		// Strangers are the sites that may not know of the one that answers, so that its lease does not count against them.
		Strangers []cluster.Site `cbor:",omitempty"`

		// Ended, if it is set too, asks for no lease, and is answered only once those granted to these lost sites have run out (R11).
		// The answer says which of them are known to have Stopped, which of those were Fenced before, and which are Heedless: they may not count the site that answers (R12).
		Ended, Stopped, Fenced, Heedless []cluster.Site `cbor:",omitempty"`

		// Presumed are the losses that the site which asks has only taken over, as a new one does. For those, what the other presumes will do.
		Presumed []cluster.Site `cbor:",omitempty"`

		// Off, in a request for a lease, are the lost sites that may be on. The grant says which of them an operator has said to be off.
		Off []cluster.Site `cbor:",omitempty"`
	}

	// NotLost answers.
	NotLost AmILost
)

// A Daemon is what a Standing needs besides its node.
type Daemon interface {
	// Offer offers the node a lease again, which Allows had held back.
	Offer(until clock.Time)

	// RanAfter reports whether a process that an earlier daemon left had a lease that ended after the time.
	RanAfter(clock.Time) bool

	// Look returns the present moment of the ledger.
	Look() ledger.Look

	// Halt ends the node's desktops and its part in its site, and Quit its daemon as well.
	Halt()
	Quit(error)
}

// A Standing holds a node's lease back until it knows that its site has not been declared lost, as far as it can.
type Standing struct {
	node   *port.Node
	daemon Daemon
	fs     vfs.FS
	dir    string

	alarm   *loop.Alarm
	nonce   uint64 // zero unless it is asking
	giveUp  clock.Time
	offered clock.Time // the end of the lease that waits
	sure    clock.Time // until when it need not ask
	told    clock.Time
	lost    bool
	reports map[cluster.Site]*report
}

// OpenStanding fails if an earlier daemon has noted in the data folder that the node must not run. It blocks.
func OpenStanding(node *port.Node, daemon Daemon, fs vfs.FS, dir string) (*Standing, error) {
	for name, reason := range map[string]error{lostFile: ErrSiteLost, outlivedFile: ErrOutlived} {
		file := path.Join(dir, name)
		if _, err := vfs.ReadFile(fs, file); err == nil {
			return nil, fmt.Errorf("%w (%s says so)", reason, file)
		} else if !errors.Is(err, os.ErrNotExist) {
			return nil, err
		}
	}
	s := &Standing{node: node, daemon: daemon, fs: fs, dir: dir, reports: map[cluster.Site]*report{}}
	s.alarm = loop.NewAlarm(node.Loop, s.ask)
	return s, nil
}

// Retired reports whether the node has heard that it must not run.
func (s *Standing) Retired() bool { return s.lost }

// Told takes another site's word that this one is lost.
func (s *Standing) Told(from cluster.Node, msg Lost) { s.heardLost(s.node.Site(), from, msg.Proof) }

// Answered takes another site's word that it still counts this one.
func (s *Standing) Answered(msg NotLost) { s.answered(msg.Nonce) }

// Allows reports whether the node may use a lease now. If not, it is offered again.
func (s *Standing) Allows(until clock.Time) bool {
	if s.nonce == 0 && !s.lost && s.wasAway() {
		s.nonce, s.giveUp = s.node.Rand.Uint64()|1, s.node.Now().Add(askFor)
		s.alarm.In(0)
	}
	if s.offered = until; s.nonce != 0 || s.lost {
		return false
	}
	s.sure = until.Add(askAfter)
	s.tell()
	return true
}

func (s *Standing) wasAway() bool {
	if s.sure != 0 && s.node.Now() < s.sure || len(s.others()) == 0 ||
		s.sure == 0 && s.daemon.RanAfter(s.node.Now().Add(-askAfter)) {
		return false
	}
	for _, d := range s.node.State().Desktops {
		if d.Presence == ledger.Resident {
			return true
		}
	}
	return false
}

func (s *Standing) others() []cluster.Site {
	return slices.DeleteFunc(slices.Clone(s.node.Roster.Sites()), func(site cluster.Site) bool { return site == s.node.Site() || s.node.State().LostSites[site] })
}

func (s *Standing) ask() {
	switch r := s.reports[s.node.Site()]; {
	case s.nonce == 0 || s.lost:
	case s.node.Now() >= s.giveUp && (r == nil || r.denied):
		s.answered(s.nonce)
	default:
		s.askSome(s.others(), s.nonce)
		s.alarm.In(askRepeat)
	}
}

func (s *Standing) askSome(sites []cluster.Site, nonce uint64) {
	for _, i := range s.node.Rand.Perm(len(sites))[:min(len(sites), askSites)] {
		s.node.SendSite(sites[i], s.node.Rand.IntN(1<<16), AmILost{Nonce: nonce})
	}
}

func (s *Standing) answered(nonce uint64) {
	for _, r := range s.reports {
		r.denied = r.denied || r.nonce == nonce
	}
	if nonce == s.nonce && nonce != 0 {
		s.nonce, s.sure = 0, s.node.Now().Add(askAfter)
		s.daemon.Offer(s.offered)
	}
}

// tell reaches a lost site that was only cut off, and so never stopped.
func (s *Standing) tell() {
	if !s.node.Leading() || len(s.node.State().LostSites) == 0 || s.node.Now().Sub(s.told) < tellEvery {
		return
	}
	s.told = s.node.Now()
	for _, site := range s.node.State().Lost() {
		for _, node := range s.node.Roster.Nodes(site) {
			s.node.Send(node, Lost{s.node.State().LossProofs[site]})
		}
	}
}

func (s *Standing) siteLost(by cluster.Site) {
	s.retire(lostFile, ErrSiteLost, fmt.Sprintf("site %s said that site %s has been declared lost", by, s.node.Site()))
}

// Outlived takes a neighbour's word that the ledger from which this one was forced still has a quorum.
func (s *Standing) Outlived(by cluster.Node) {
	s.retire(outlivedFile, ErrOutlived, fmt.Sprintf("node %s said that the ledger from which this one was forced still has a quorum", by))
}

// retire ends the node's desktops at once, and its daemon once a file keeps any later one from starting.
func (s *Standing) retire(file string, reason error, news string) {
	if s.lost {
		return
	}
	s.lost = true
	s.daemon.Halt()
	var err error
	note := fmt.Appendf(nil, "At %s, %s.\n", s.node.Loop.Wall().UTC().Format(time.RFC3339), news)
	s.node.Loop.Go(func() { err = vfs.WriteFile(s.fs, path.Join(s.dir, file), note) }, func() { s.daemon.Quit(errors.Join(reason, err)) })
}
