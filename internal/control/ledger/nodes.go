package ledger

import (
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
)

// Health is how far a site has given up on a node.
type Health uint8

// The healths, from best to worst.
const (
	Absent Health = iota // has never joined
	Up
	Down // silent, or unable to write: it is given nothing new
	Sick // unable to write for failover_after: its replicas go elsewhere
	Gone // silent for failover_after: its desktops and replicas go elsewhere
	Lost // locked out for good by an operator
)

// Healths names each state of a node.
var Healths = map[Health]string{Absent: "absent", Up: "up", Down: "down", Sick: "sick", Gone: "gone", Lost: "lost"}

func (h Health) String() string { return Healths[min(h, Lost)] }

// A Node is what the ledger knows of a machine.
type Node struct {
	Incarnation cluster.Incarnation
	Joined      uint64 // the index of the entry with which its present daemon joined
	Returned    uint64 `cbor:",omitempty"` // the index of the entry with which that daemon was last up again
	Daemon      uint64 // the random number of that daemon
	Batch       uint64 // the last of that daemon's batches to be applied
	Release     string `cbor:",omitempty"` // that it runs, for operators to read
	Version     int    `cbor:",omitempty"` // of the protocol, that it speaks
	Memory      int64  // for desktops
	Space       Space
	Ailment     Ailment  `cbor:",omitzero"`
	Shortage    Shortage `cbor:",omitzero"`
	Health      Health
	Heard       time.Time     // when it was last heard from, if it is not up
	Slack       time.Duration `cbor:",omitempty"` // how much earlier that may have been

	// Unheard means that the whole site has started since its daemon last proposed anything, so that it may only seem to be up.
	Unheard bool `cbor:",omitempty"`

	// Undrained means that an operator has ended its drain since its ailment last changed, so that the site begins no other.
	Undrained bool `cbor:",omitempty"`

	// Unable says why it cannot run each kind of guest that it cannot. The map is replaced, never changed.
	Unable map[string]string `cbor:",omitempty"`

	Unstored []page.Hash `cbor:",omitempty"` // as in SetUnstored; replaced, never changed

	Detours []string `cbor:",omitempty"` // as in SetDetours; replaced, never changed
	Narrow  []string `cbor:",omitempty"` // likewise
}

// Member returns a node in its present incarnation.
func (s *State) Member(node cluster.Node) cluster.Member {
	return cluster.Member{Node: node, Incarnation: s.Nodes[node].Incarnation}
}

// Live reports whether m is the present incarnation of a node that is up.
func (s *State) Live(m cluster.Member) bool {
	return s.Nodes[m.Node].Health == Up && s.Member(m.Node) == m
}

// LockedOut reports whether an operator has declared the node or its site lost.
func (s *State) LockedOut(node cluster.Node) bool {
	return s.LostSites[node.Site()] || s.Nodes[node].Health == Lost
}

func (s *State) errIfLost(site cluster.Site) error {
	if s.LostSites[site] {
		return fmt.Errorf("site %s: %w", site, ErrLost)
	}
	return nil
}

// join admits a daemon. One in a new incarnation has none of its node's desktops (X3).
func (t *txn) join(b batch) {
	old := t.Nodes[t.by.Node]
	t.Nodes[t.by.Node] = Node{Incarnation: t.by.Incarnation, Joined: t.Index, Daemon: b.Daemon, Release: b.Release, Version: b.Version, Memory: b.Memory, Space: old.Space, Shortage: old.Shortage, Unable: old.Unable, Health: Up}
	since, slack := t.now, time.Duration(0)
	switch {
	case old.Health > Up:
		since, slack = old.Heard, old.Slack
	case t.Guarded() && !b.Stopped.IsZero() && b.Stopped.Before(since): // nobody could mark it down, as in a power cut
		since, slack = b.Stopped, t.slack()
	case t.Version >= Version5: // its disk has no date, and a longer silence would have had it marked down
		slack = t.slack()
	}
	t.relieve(t.by.Node)
	t.touch(t.by.Node, func(d *Desktop) {
		if old.Incarnation != t.by.Incarnation {
			t.revokeRoughly(d, t.by.Node, since, slack, "its node restarted")
		}
	})
}

// touch edits every record for which a change to the node matters.
func (t *txn) touch(node cluster.Node, change func(*Desktop)) {
	t.editAll(func(d *Desktop) bool {
		m := d.Pending()
		return len(d.Replicas) > 0 && (slices.Contains(d.Copies(), node) || t.Degraded(d) || d.Crowded || m != nil && m.ToNode == node)
	}, change)
}

// revoke ends the node's leases for the desktop (L2).
func (s *State) revoke(d *Desktop, node cluster.Node, since time.Time, cause string) {
	s.revokeRoughly(d, node, since, 0, cause)
}

// DatedWithin is how often, at least, a node writes the date to its disk. After a power cut, that is all that tells when it stopped.
const DatedWithin = 2250 * time.Millisecond

// slack is that of such a date.
func (s *State) slack() time.Duration {
	if s.Version < Version4 {
		return 0
	}
	return DatedWithin
}

func (s *State) revokeRoughly(d *Desktop, node cluster.Node, since time.Time, slack time.Duration, cause string) {
	arriving := d.Attempt.Inbound() && d.Attempt.To == node && !d.Attempt.Revoked
	if arriving {
		d.Attempt.Revoked = true
	}
	hosting := d.Host.Node == node && !d.Revoked
	if hosting {
		d.Revoked, d.Shunned = true, nil
	}
	if arriving || hosting && (!d.Outage.Rebooted || s.Version < Version5) { // a reboot counts from its first fault
		d.Outage = Stall{Ended: since, Cause: fmt.Sprintf("%s (%s)", cause, node), Rebooted: true, Slack: slack}
	}
}

// SetHealth is the leader's judgement of a node.
type SetHealth struct {
	Node   cluster.Node
	Joined uint64 // the daemon that was judged
	Health Health
	Silent time.Duration
	Unseen bool `cbor:",omitempty"` // the silence began while the site had no quorum, or another leader

	// Term is the Raft term of the leader that judged. Its clock
	// means nothing to a later one, since there may have been no quorum between them (X3).
	Term uint64
}

func (c SetHealth) after(wait time.Duration) Command { c.Silent += wait; return c }

func (c SetHealth) apply(t *txn) error {
	defer t.noteHealth(c.Node, t.Nodes[c.Node].Health)
	if n := t.Nodes[c.Node]; c.Term != t.term || n.Joined != c.Joined || n.Health == Lost {
		return ErrStale
	}
	if n := t.Nodes[c.Node]; n.Health == Up || c.Health == Up {
		if n.Slack = 0; c.Unseen && c.Health != Up {
			n.Slack = t.slack()
		}
		t.Nodes[c.Node] = n
	}
	t.setHealth(c.Node, c.Health, t.now.Add(-c.Silent))
	return nil
}

func (t *txn) setHealth(node cluster.Node, health Health, since time.Time) {
	n := t.Nodes[node]
	if n.Health, n.Heard = health, since; health == Up {
		n.Space = Space{} // what it last said may be why it was down
		if t.Version >= GuardedSince {
			n.Returned = t.Index
		}
	}
	if t.Nodes[node] = n; health == Lost {
		delete(t.Drains, node)
		t.abandon()
		t.agree()
	}
	if health == Up && t.Version >= GuardedSince { // a node whose disk has filled may have been down as it said so
		t.relieve(node)
	}
	t.touch(node, func(d *Desktop) {
		if health >= Gone {
			t.revokeRoughly(d, node, since, n.Slack, "its node fell silent")
		}
	})
}

// LoseNode locks a node out for good (X5). Polls then count it as having answered with an empty disk.
type LoseNode struct{ Node cluster.Node }

func (c LoseNode) apply(t *txn) error {
	t.setHealth(c.Node, Lost, t.now)
	return nil
}
