package site

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// A request that waits for the disk leads somewhere (X8): to an alarm, then to a drain if this node's disk is at fault,
// and to a failover only once that drain has stopped making progress.

// heldAfter is how long requests wait before the site hears of it. It outlasts an election.
const heldAfter = 2 * time.Second

// holdups is a node's view of its desktops' waits.
type holdups struct {
	progressed clock.Time // when the node's drain last did
}

// holdup is the part of a desktop that follows its own.
type holdup struct {
	heldSince     clock.Time // zero while nothing waits
	troubledSince clock.Time // zero while its guest has no trouble
	shortAt       clock.Time // when a peer was last seen not to be up, without which no drain begins
	headway       headway
}

// ownDiskFails reports whether requests wait for this node's disk, which a move or a failover would end.
func (d *desktop) ownDiskFails() bool {
	r := d.held.Replica()
	return d.cramped() || d.bootHangs() || r != nil && (r.Err() != nil || r.Unreadable() || r.Hung())
}

// waitsFor names what the desktop's requests wait for, if they do.
func (d *desktop) waitsFor() string {
	self, w := d.agent.cfg.Self.Node, d.writer()
	switch {
	case d.cutOff() && (!d.record.Stopped || len(d.disk.held) > 0):
		return d.agent.wordAwaited()
	case d.cramped():
		return "room on the disk of " + string(self)
	case d.agent.now() < d.roomlessUntil:
		return "room on the disks of its replicas"
	case d.ownDiskFails():
		return "the disk of " + string(self)
	case d.held.Replica() != nil && d.held.Replica().Unmarked():
		return fmt.Sprintf("word from %v, which may have later writes, since the run_dir of %s has been restored or changed", d.held.Replica().Awaited(d.witnesses()), self)
	case w == nil || w.Waiting() < time.Second:
		return ""
	}
	var names []string
	for _, n := range slices.Sorted(slices.Values(d.otherReplicas())) {
		names = append(names, string(n))
	}
	if d.peersInTouch() {
		return fmt.Sprintf("the network port of %s, whose writes reach neither %s; check its MTU", self, strings.Join(names, " nor "))
	}
	return fmt.Sprintf("a second copy, which %s cannot yet make on %s", self, strings.Join(names, " or "))
}

// followHoldups is called several times a second. Nothing else wakes a desktop whose disk does not answer.
func (a *Agent) followHoldups() {
	var held []string
	for name, d := range a.desktops {
		if d.record.HostedBy(a.cfg.Self) && (d.waitsFor() != "" || d.heldSince != 0 || d.shunnedSince != 0 || d.unleased() || d.record.HeldUp() != "" ||
			d.guestTrouble() != "" || d.troubledSince != 0 || d.record.GuestTrouble() != "" || d.record.CrashLoop() != "" || a.ledger.Draining(a.cfg.Self.Node)) {
			held = append(held, name)
		}
	}
	slices.Sort(held)
	for _, name := range held {
		if d := a.desktops[name]; d != nil {
			d.noteProgress()
			d.reconcile()
		}
	}
}

func (d *desktop) guestTrouble() string {
	switch {
	case d.record.Stopped:
	case d.machine != nil:
		return d.machine.Trouble()
	case d.record.Started && d.agent.cfg.Stragglers.mayBe(d.name):
		return "no process of it has answered its host's new daemon"
	case d.bootsFail() && d.blank == nil:
		return d.failingBoots()
	case len(d.record.Unbootable) > 0 && d.blank == nil:
		return fmt.Sprintf("its boots kept failing on %s, whose log says why", d.record.Unbootable[0])
	}
	return ""
}

// reportHoldup keeps the ledger up to date with what keeps the desktop from running. An end is told at once.
func (d *desktop) reportHoldup() {
	known := ledger.Holdup{Epoch: d.record.Epoch, Cause: d.record.HeldUp(), Guest: d.record.GuestTrouble(), Loop: d.record.CrashLoop()}
	news, cause, trouble := known, d.waitsFor(), d.guestTrouble()
	if d.heldSince = d.since(d.heldSince, cause != ""); d.agent.now().Sub(d.heldSince) >= heldAfter {
		news.Cause = cause
	}
	// A guest that is paused, or between leases, cannot show that it has recovered.
	if m := d.machine; m != nil && (m.Paused() || m.LeaseEnd() <= d.agent.now()) {
		d.troubledSince = 0
	} else if d.troubledSince = d.since(d.troubledSince, trouble != ""); d.agent.now().Sub(d.troubledSince) >= heldAfter {
		news.Guest = trouble
	}
	if news.Loop = d.crashLoop(); news != known {
		d.propose(ledger.SetHoldup{Name: d.name, Holdup: news})
	}
}

// LedgerStuck reports whether this node has its lease, which needs no disk, and yet has long had nothing recorded.
func (a *Agent) LedgerStuck() bool {
	const stuckAfter = 5 * time.Second
	return min(a.ledger.Waiting(), a.leasedFor()) >= stuckAfter
}

// mostSessions is how often one move may begin its transfer again, as after a reload at its destination, and count as progress.
const mostSessions = 3

// mostPasses over the whole memory count too: one to hash it, and those that rehearse its check.
const mostPasses = 3

// headway is how far one drain has got with a desktop. The history counts earlier drains' tries too, and so cannot say.
type headway struct {
	since  time.Time // the drain's
	rescue bool      // which has its tries anew

	passed, enough int64 // as its machine counts the memory that it has read

	tries, sessions int    // of the drain, and of its present move
	move            string // that one
	session         int
	least           int64 // that the session has had left to send
}

// noteProgress counts a transfer that has less left than ever, unless the drain has tried both peers already, and the reading that it needs.
func (d *desktop) noteProgress() {
	a, m, h := d.agent, d.record.Pending(), &d.headway
	if m == nil || a.cfg.Remaining == nil {
		return
	}
	var passed int64
	if reader, ok := d.machine.(interface{ Passed() int64 }); ok {
		passed = reader.Passed()
	}
	if since, rescue := a.ledger.Drains[a.cfg.Self.Node].Since, a.ledger.Rescues(d.record); !since.Equal(h.since) || rescue && !h.rescue {
		*h = headway{since: since, rescue: rescue, passed: passed, enough: passed + mostPasses*d.record.Spec.MemoryBytes}
	}
	if passed > h.passed && h.passed < h.enough {
		h.passed, a.holdups.progressed = passed, a.now()
	}
	left, session, ok := a.cfg.Remaining(d.name)
	if !ok {
		return
	}
	switch {
	case m.ID != h.move:
		h.tries, h.sessions = h.tries+1, 1
	case session != h.session:
		h.sessions++
	case left >= h.least:
		return
	}
	if h.move, h.session, h.least = m.ID, session, left; h.tries < ledger.Replication && h.sessions <= mostSessions {
		a.holdups.progressed = a.now()
	}
}

// awaitsDrain reports whether the desktop may yet leave with its memory.
func (d *desktop) awaitsDrain() bool {
	at := max(d.agent.holdups.progressed, d.shortAt)
	return d.machine != nil && d.agent.ledger.Draining(d.agent.cfg.Self.Node) && at != 0 && d.agent.now().Sub(at) < d.agent.FailoverAfter()
}

// sick reports whether the site should give up on this node's disk. It must stay up for its own desktops to be moved:
// while it is only too full, for which it is ailing already, or while other nodes' disks could take them.
func (a *Agent) sick() bool {
	if a.failsAlone() {
		return false
	}
	return slices.ContainsFunc(append(slices.Collect(maps.Values(a.failing)), a.member.DiskError()), func(err error) bool {
		return err != nil && (!errors.Is(err, syscall.ENOSPC) || !a.space.Short() || a.ledger.Load(a.cfg.Self.Node).Desktops == 0)
	})
}
