package site

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

// A new daemon must index each replica before it uses it. Its own desktops wait for theirs, and other hosts have
// another peer meanwhile. So the others, which are two thirds of the work or more, are opened afterwards.

// They wait at most so long for those replicas, since a disk may hang, and then for the peers, which may have restarted too.
const indexedWithin, servedWithin = time.Second, 100 * time.Millisecond

type precedence struct {
	until   clock.Time // zero once the others may be opened
	waiting []func()
}

// openHostedFirst comes just before the daemon adopts its desktops.
func (a *Agent) openHostedFirst() {
	if len(a.cfg.Adopted) > 0 {
		a.precedence.until = a.now().Add(indexedWithin)
		a.cfg.Loop.After(0, a.openOthers)
	}
}

func (a *Agent) openOthers() {
	indexed, served := true, true
	for _, d := range a.desktops {
		if r := d.held.Replica(); d.adopted && r != nil && r.Err() == nil {
			indexed, served = indexed && r.Usable(), served && d.diskAnswers()
		}
	}
	if indexed {
		a.precedence.until = min(a.precedence.until, a.now().Add(servedWithin))
	}
	if !served && a.now() < a.precedence.until {
		a.cfg.Loop.After(finishPoll, a.openOthers)
		return
	}
	waiting := a.precedence.waiting
	a.precedence = precedence{}
	for _, open := range waiting {
		open()
	}
}

// awaitTurn calls open once the desktop's replica may be opened.
func (d *desktop) awaitTurn(open func()) {
	if p := &d.agent.precedence; p.until != 0 && !d.adopted {
		p.waiting = append(p.waiting, open)
	} else {
		open()
	}
}
