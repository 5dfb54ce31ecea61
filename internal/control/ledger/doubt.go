package ledger

import (
	"errors"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// Certainty says how sure a failover is to have found every acknowledged write.
type Certainty uint8

// The certainties.
const (
	Sure Certainty = iota // its quorum was of listed replicas

	// Trusting means that every replica's machine had restarted, as after a power cut, and that nothing spoke against two of their disks.
	Trusting

	// Doubtful means that two replicas were unlisted for some other reason.
	Doubtful

	// Attested means that two replicas' machines had restarted, and that their disks ended where other nodes last heard of them (D11).
	Attested
)

// noteCertainty records a failover whose quorum was of unlisted replicas (Q1).
func (t *txn) noteCertainty(d *Desktop, c Certainty) {
	switch {
	case !t.Guarded():
	case c == Trusting:
		t.note(Event{Action: "disk.trusted", Subject: d.Name, Detail: "all its replicas' machines had restarted; it has lost writes only if two of their disks were put back"})
	case c == Doubtful:
		d.Doubted = t.now
		t.note(Event{Action: "disk.doubted", Subject: d.Name, Detail: "two of its replicas were damaged, lost, restored or restarted at once, so it may lack acknowledged writes"})
	}
}

// AwaitListeners tells operators that the failover of Epoch lacks only the word of some nodes on its replicas' disks (D11).
type AwaitListeners struct {
	Name  string
	Epoch cluster.Epoch
	Nodes []cluster.Node
}

func (AwaitListeners) needs() int { return Version5 }

func (c AwaitListeners) apply(t *txn) error {
	return t.edit(c.Name, func(d *Desktop) error {
		if d.Listeners = c; len(c.Nodes) == 0 {
			d.Listeners = AwaitListeners{}
		}
		return nil
	})
}

// AwaitedListeners returns those nodes.
func (d *Desktop) AwaitedListeners() []cluster.Node {
	if !d.Recovering() || d.Listeners.Epoch != d.Epoch {
		return nil
	}
	return d.Listeners.Nodes
}

var errProvisional = errors.New("its site has restarted, and is asking other nodes whether the desktop's disks have gone back")

// Reconsider makes a Provisional failover final, or has it run Again on the replicas as it found them.
type Reconsider struct {
	Name  string
	Epoch cluster.Epoch
	Again bool
}

func (Reconsider) needs() int { return Version5 }

func (c Reconsider) apply(t *txn) error {
	return t.editSettled(c.Name, func(d *Desktop) error {
		found := d.Provisional
		if found == nil || d.Epoch != c.Epoch {
			return ErrStale
		}
		if d.Provisional = nil; !c.Again {
			return nil
		}
		for _, m := range found {
			if i := indexOf(d.Replicas, m.Node); i >= 0 {
				d.Replicas[i] = m
			}
		}
		d.Host, d.Revoked, d.Joining, d.Leaving, d.Shunned, d.Crowded = cluster.Member{}, false, "", "", nil, false
		d.renew(t.Index)
		return nil
	})
}
