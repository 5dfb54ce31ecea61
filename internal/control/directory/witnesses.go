package directory

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/port"
)

const (
	// lodgeAgainAfter outlasts a round trip and a commit. It does not grow while there are witnesses, since moves wait.
	lodgeAgainAfter = 2 * port.Repeat

	// witnessedWithin is how long a serial may be pending before anybody is told that it is.
	witnessedWithin = time.Second
)

// The messages between a site and its witnesses (W1).
type (
	// Lodge asks a site to keep the sender's serial.
	Lodge struct{ ledger.Serial }

	// Lodged confirms that its ledger does.
	Lodged struct {
		ledger.Serial
		Agreed uint64 `cbor:",omitempty"` // its View, if every site of that is known to have recorded its losses

		Era ledger.Era `cbor:",omitempty"`
	}
)

// A lodging takes the ledger's pending serial to the witnesses. Every node keeps the alarm, and the leader asks.
type lodging struct {
	node   *port.Node
	alarm  *loop.Alarm
	serial ledger.Serial
	began  clock.Time

	confirmed []cluster.Site // which have that serial
	agreed    uint64         // the last View that one of them has called so
}

func (l *lodging) follow() {
	state := l.node.State()
	pending := state.Witnessing.Pending
	if state.Unconfirmed() {
		pending = ledger.Serial{}
	}
	if pending != l.serial {
		l.serial, l.began, l.confirmed = pending, l.node.Now(), nil
		l.repeat()
	}
}

func (l *lodging) repeat() {
	if l.serial.Count == 0 {
		return
	}
	if l.node.Joined() != 0 && l.node.Leading() && !l.settle() {
		jury, needed := l.jury()
		_, least := l.node.State().Jury(true)
		for _, site := range jury {
			if !slices.Contains(l.confirmed, site) || needed > least {
				l.node.SendSite(site, l.node.Rand.IntN(1<<16), Lodge{l.serial})
			}
		}
	}
	wait := lodgeAgainAfter
	if len(l.node.State().Witnessing.Witnesses) == 0 {
		wait = max(wait, port.BackOff(l.node.Now().Sub(l.began)))
	}
	l.alarm.In(wait)
}

func (l *lodging) jury() (sites []cluster.Site, needed int) {
	return l.node.State().Jury(l.agreed == l.node.State().Directory.View)
}

func (l *lodging) asked(from cluster.Node, q Lodge, agreed uint64) {
	confirm := func(err error) {
		if err == nil {
			l.node.Send(from, Lodged{q.Serial, agreed, l.node.State().Witnessing.Era})
		}
	}
	if l.node.State().Witnessing.Kept[from.Site()] != q.Serial {
		port.ProposeOnce(l.node, ledger.Witness{Site: from.Site(), Serial: q.Serial}, confirm)
	} else {
		confirm(nil)
	}
}

// noteEra follows any message that has its sender's.
func (l *lodging) noteEra(from cluster.Site, era ledger.Era) {
	if c := (ledger.NoteEra{Site: from, Era: era}); c.IsNews(l.node.State()) {
		port.ProposeOnce(l.node, c, nil)
	}
}

func (l *lodging) answered(by cluster.Site, a Lodged) {
	l.agreed = cmp.Or(a.Agreed, l.agreed)
	l.noteEra(by, a.Era)
	if a.Serial == l.serial && a.Count != 0 && !slices.Contains(l.confirmed, by) {
		l.confirmed = append(l.confirmed, by)
		l.settle()
	}
}

// settle tells the ledger once enough have confirmed, and reports whether they have.
func (l *lodging) settle() bool {
	jury, needed := l.jury()
	if len(slices.DeleteFunc(jury, func(site cluster.Site) bool { return !slices.Contains(l.confirmed, site) })) < needed {
		return false
	}
	port.ProposeOnce(l.node, ledger.Witnessed{Serial: l.serial, View: l.node.State().Directory.View}, nil)
	return true
}

// ErrIfUnwitnessed says why no desktop can be asked away from the site for now, if its witnesses are overdue.
func (d *Directory) ErrIfUnwitnessed() error {
	l, state := &d.lodging, d.node.State()
	if l.serial.Count == 0 || len(state.Witnessing.Witnesses) == 0 || d.node.Now().Sub(l.began) < witnessedWithin {
		return nil
	}
	jury, needed := l.jury()
	if lost := state.UnfencedWitnesses(); needed > len(jury) {
		return fmt.Errorf("site %s has too few witnesses without %s, and so waits until those lost sites' leases have run out, or 'driftdesk site declare-lost --switched-off' has named them",
			state.Site, prose.Enumerate(lost))
	}
	slices.Sort(jury)
	return fmt.Errorf("site %s waits for %d of its witnesses to answer, which are %s", state.Site, needed, prose.Enumerate(jury))
}
