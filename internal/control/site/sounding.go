package site

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// A host that reaches neither peer is at fault only if they could go on without it (X6). So it has each send the other as much as a write.
type (
	// Sound asks a peer for that.
	Sound struct {
		Desktop string
		To      cluster.Node
	}

	// Sounding is what it sends, if its replica has synced all that it was given.
	Sounding struct {
		Desktop string
		Host    cluster.Node
		Padding []byte
	}

	// Sounded tells the host that it has come, to a replica of which the same is true.
	Sounded struct{ Desktop string }
)

const (
	soundEvery   = 500 * time.Millisecond
	soundedFor   = 4 * soundEvery
	soundingSize = 10_000 // more than a jumbo frame
)

type sounding struct {
	soundAt      clock.Time // not before
	inTouchSince clock.Time
	soundedAt    map[cluster.Node]clock.Time
}

// sound asks the peers, if the host's writes have long waited for both.
func (d *desktop) sound() {
	w := d.writer()
	d.inTouchSince = d.since(d.inTouchSince, d.peersInTouch())
	waits := d.shunnedSince != 0 || w != nil && w.Waiting() >= time.Second && !d.ownDiskFails()
	if !waits || d.agent.now() < d.soundAt {
		return
	}
	d.soundAt = d.agent.now().Add(soundEvery)
	if peers := d.otherReplicas(); len(peers) == 2 {
		d.agent.Send(peers[0], Sound{d.name, peers[1]})
		d.agent.Send(peers[1], Sound{d.name, peers[0]})
	}
}

func (d *desktop) otherReplicas() []cluster.Node {
	return slices.DeleteFunc(ledger.NodesOf(d.record.Replicas), func(n cluster.Node) bool { return n == d.agent.cfg.Self.Node })
}

// peersInTouch reports whether both peers have lately shown that they could take each other's writes.
func (d *desktop) peersInTouch() bool {
	peers := d.otherReplicas()
	return len(peers) == 2 && !slices.ContainsFunc(peers, func(n cluster.Node) bool {
		return d.soundedAt[n] == 0 || d.agent.now().Sub(d.soundedAt[n]) > soundedFor
	})
}

// alone reports whether that has lasted, as it has not when a fault that all shared has just ended.
func (d *desktop) alone() bool {
	return d.inTouchSince != 0 && d.agent.now().Sub(d.inTouchSince) >= max(soundedFor, d.agent.FailoverAfter()/2)
}

func (a *Agent) soundingCame(from cluster.Node, msg any) {
	idle := func(name string) bool { r := a.Replica(name); return r != nil && r.Idle() }
	switch msg := msg.(type) {
	case Sound:
		if idle(msg.Desktop) && msg.To.Site() == a.site() {
			a.Send(msg.To, Sounding{msg.Desktop, from, make([]byte, soundingSize)})
		}
	case Sounding:
		if idle(msg.Desktop) && msg.Host.Site() == a.site() {
			a.Send(msg.Host, Sounded{msg.Desktop})
		}
	case Sounded:
		if d := a.desktops[msg.Desktop]; d != nil {
			if d.soundedAt == nil {
				d.soundedAt = map[cluster.Node]clock.Time{}
			}
			d.soundedAt[from] = a.now()
		}
	}
}
