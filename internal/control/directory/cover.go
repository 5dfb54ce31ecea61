package directory

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/port"
)

const (
	// coverEvery is how often a node asks for a serial on behalf of its checkpoints. Each costs an entry at every witness.
	// A site's nodes ask at the same times of day, so that they share those serials as far as their clocks agree.
	coverEvery = time.Second

	coveredWithin = 5 * time.Second
)

// covers are the calls that wait for a serial (W2).
type covers struct {
	node  *port.Node
	next  *batch // which has yet to be asked for
	asked []*batch
}

type batch struct {
	count uint64 // of its serial, once the ledger has said
	calls []func(covered bool)
}

// HasWitnesses reports whether a checkpoint must wait for Cover.
func (d *Directory) HasWitnesses() bool { return len(d.node.State().Witnessing.Witnesses) > 0 }

// Cover calls done once a restore of the site to before now would show at its witnesses, or with false if they have not confirmed that in time.
func (d *Directory) Cover(done func(covered bool)) {
	c := &d.covers
	if !d.HasWitnesses() || c.node.State().Version < ledger.Version6 { // its restart then waits for every site
		done(true)
		return
	}
	if c.next == nil {
		now := c.node.Loop.Wall()
		c.next = &batch{}
		c.node.Loop.After(now.Truncate(coverEvery).Add(coverEvery).Sub(now), c.ask)
	}
	c.next.calls = append(c.next.calls, done)
}

func (c *covers) ask() {
	b := c.next
	c.next, c.asked = nil, append(c.asked, b)
	c.node.Loop.After(coveredWithin, func() { c.end(b, false) })
	c.node.Propose(ledger.WantSerial{}, func(err error) {
		if err == nil {
			b.count = c.node.State().Witnessing.Wanted()
			c.follow()
		}
	})
}

func (c *covers) follow() {
	state := c.node.State()
	for _, b := range slices.Clone(c.asked) {
		if state.Unconfirmed() {
			c.end(b, false)
		} else if b.count != 0 && state.Witnessing.Covers(b.count) {
			c.end(b, true)
		}
	}
}

func (c *covers) end(b *batch, covered bool) {
	if i := slices.Index(c.asked, b); i >= 0 {
		c.asked = slices.Delete(c.asked, i, i+1)
		for _, done := range b.calls {
			done(covered)
		}
	}
}
