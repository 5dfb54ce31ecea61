package site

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
	"github.com/driftdesk/driftdesk/internal/guest"
)

// A site that was declared lost may come back, and its desktops may have been recovered elsewhere. It must not run them (R4).

const (
	// lostFile is in the data folder of a node that has heard that its site is lost.
	lostFile = "lost"

	// outlivedFile is in that of a node whose forced ledger has given way to the one from which it forked.
	outlivedFile = "outlived"

	// askAfter is how long a node must have been without a lease to ask. Declaring its site lost takes longer.
	askAfter = 3 * time.Second

	// A node asks a few sites at a time, and goes on if none has answered within askFor, since a site that is cut off runs its desktops.
	askSites  = 3
	askRepeat = 100 * time.Millisecond
	askFor    = 600 * time.Millisecond

	// tellEvery is how often a leader tells the nodes of lost sites, for as long as they are in the roster.
	tellEvery = 2 * time.Second
)

// ErrSiteLost is why the daemons of a site that has been declared lost stop.
var ErrSiteLost = errors.New("an operator has declared this node's site lost, so it runs no desktop, and leaves its data as it is")

// The messages by which a node asks whether another site is there, and still counts its own. One that does not answers any message with Lost.
type (
	// AmILost asks.
	AmILost struct{ Nonce uint64 }

	// NotLost answers.
	NotLost AmILost
)

// standing holds a node's lease back until it knows that its site has not been declared lost, as far as it can.
type standing struct {
	agent   *Agent
	alarm   *loop.Alarm
	nonce   uint64 // zero unless it is asking
	giveUp  clock.Time
	offered clock.Time // the end of the lease that waits
	sure    clock.Time // until when it need not ask
	told    clock.Time
	lost    bool
	reports map[cluster.Site]*report
}

func newStanding(a *Agent) (*standing, error) {
	for name, reason := range map[string]error{lostFile: ErrSiteLost, outlivedFile: ErrOutlived} {
		file := path.Join(a.cfg.Dir, name)
		if _, err := vfs.ReadFile(a.cfg.FS, file); err == nil {
			return nil, fmt.Errorf("%w (%s says so)", reason, file)
		} else if !errors.Is(err, os.ErrNotExist) {
			return nil, err
		}
	}
	s := &standing{agent: a, reports: map[cluster.Site]*report{}}
	s.alarm = loop.NewAlarm(a.cfg.Loop, s.ask)
	return s, nil
}

// allows reports whether the node may use a lease now. If not, it is offered again.
func (s *standing) allows(until clock.Time) bool {
	if s.nonce == 0 && !s.lost && s.wasAway() {
		s.nonce, s.giveUp = s.agent.cfg.Rand.Uint64()|1, s.agent.now().Add(askFor)
		s.alarm.In(0)
	}
	if s.offered = until; s.nonce != 0 || s.lost {
		return false
	}
	s.sure = until.Add(askAfter)
	s.tell()
	return true
}

func (s *standing) wasAway() bool {
	if s.sure != 0 && s.agent.now() < s.sure || len(s.others()) == 0 ||
		s.sure == 0 && slices.ContainsFunc(s.agent.cfg.Adopted, func(m guest.Control) bool { return s.agent.now() < m.LeaseEnd().Add(askAfter) }) {
		return false
	}
	for _, d := range s.agent.ledger.Desktops {
		if d.Presence == ledger.Resident {
			return true
		}
	}
	return false
}

func (s *standing) others() []cluster.Site {
	return slices.DeleteFunc(slices.Clone(s.agent.cfg.Roster.Sites()), func(site cluster.Site) bool { return site == s.agent.site() || s.agent.ledger.LostSites[site] })
}

func (s *standing) ask() {
	switch r := s.reports[s.agent.site()]; {
	case s.nonce == 0 || s.lost:
	case s.agent.now() >= s.giveUp && (r == nil || r.denied):
		s.answered(s.nonce)
	default:
		s.askSome(s.others(), s.nonce)
		s.alarm.In(askRepeat)
	}
}

func (s *standing) askSome(sites []cluster.Site, nonce uint64) {
	for _, i := range s.agent.cfg.Rand.Perm(len(sites))[:min(len(sites), askSites)] {
		s.agent.node.SendSite(sites[i], s.agent.cfg.Rand.IntN(1<<16), AmILost{nonce})
	}
}

func (s *standing) answered(nonce uint64) {
	for _, r := range s.reports {
		r.denied = r.denied || r.nonce == nonce
	}
	if nonce == s.nonce && nonce != 0 {
		s.nonce, s.sure = 0, s.agent.now().Add(askAfter)
		s.agent.leased(s.offered)
	}
}

// tell reaches a lost site that was only cut off, and so never stopped.
func (s *standing) tell() {
	if _, leading := s.agent.member.Leading(); !leading || len(s.agent.ledger.LostSites) == 0 || s.agent.now().Sub(s.told) < tellEvery {
		return
	}
	s.told = s.agent.now()
	for _, site := range s.agent.ledger.Lost() {
		for _, node := range s.agent.cfg.Roster.Nodes(site) {
			s.agent.Send(node, Lost{s.agent.ledger.LossProofs[site]})
		}
	}
}

func (s *standing) siteLost(by cluster.Site) {
	s.retire(lostFile, ErrSiteLost, fmt.Sprintf("site %s said that site %s has been declared lost", by, s.agent.site()))
}

func (s *standing) outlived(by cluster.Node) {
	s.retire(outlivedFile, ErrOutlived, fmt.Sprintf("node %s said that the ledger from which this one was forced still has a quorum", by))
}

// retire ends the node's desktops at once, and its daemon once a file keeps any later one from starting.
func (s *standing) retire(file string, reason error, news string) {
	if s.lost {
		return
	}
	s.lost = true
	s.agent.halt()
	var err error
	note := fmt.Appendf(nil, "At %s, %s.\n", s.agent.cfg.Loop.Wall().UTC().Format(time.RFC3339), news)
	s.agent.cfg.Loop.Go(func() { err = vfs.WriteFile(s.agent.cfg.LedgerFS, path.Join(s.agent.cfg.Dir, file), note) }, func() { s.agent.quit(errors.Join(reason, err)) })
}
