package sim

import (
	"errors"
	"fmt"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

const operatorRetry = 150 * time.Millisecond

// An order is an operator's request. It is repeated until it gets an answer that is final.
type order struct {
	w       *world
	command ledger.Command
	site    cluster.Site // whose ledger takes it, or else
	name    string       // the desktop whose ledger does
	done    bool
	doneAt  time.Duration
	stopped *desktop      // set if the answer found it stopped,
	epoch   cluster.Epoch // in this epoch
	err     error
}

func (w *world) order(o *order) *order {
	w.logf("op", "%T %.100s", o.command, fmt.Sprint(o.command))
	o.w = w
	w.orders = append(w.orders, o)
	o.try()
	return o
}

func (o *order) try() {
	w := o.w
	if o.site != "" {
		o.propose(pick(w, w.site(o.site)...))
		return
	}
	o.ask(pick(w, w.nodes...), func(d *daemon, answered func()) {
		d.agent.Directory().Find(o.name, func(host cluster.Node, err error) {
			if answered(); err != nil {
				o.answer(err)
			} else {
				o.propose(w.byName[host])
			}
		})
	})
}

func (o *order) propose(n *node) {
	o.ask(n, func(d *daemon, answered func()) {
		d.agent.Propose(o.command, func(err error) {
			answered()
			o.answer(err)
		})
	})
}

// ask runs a call on a node's daemon, and starts the order again if the daemon dies before it has answered.
func (o *order) ask(n *node, call func(d *daemon, answered func())) {
	if !n.serving() {
		o.w.after(operatorRetry, o.try)
		return
	}
	d, waiting := n.daemon, true
	d.post(func() { call(d, func() { waiting = false }) })
	var watch func()
	watch = func() {
		if waiting && d.dead {
			o.try()
		} else if waiting {
			o.w.after(operatorRetry, watch)
		}
	}
	o.w.after(operatorRetry, watch)
}

func (o *order) answer(err error) {
	for _, passing := range []error{ledger.ErrBusy, ledger.ErrNotHere, ledger.ErrUncertain, ledger.ErrDegraded, directory.ErrUnreachable} {
		if errors.Is(err, passing) {
			o.w.after(operatorRetry, o.try)
			return
		}
	}
	o.w.logf("op", "%T is answered: %v", o.command, err)
	o.done, o.doneAt, o.err = true, o.w.now, err
	if d := o.w.named(o.name); d != nil && err == nil && d.record.Stopped {
		o.stopped, o.epoch = d, d.record.Epoch
	}
}

// create asks a site for a new desktop, which exists only if its name proves to be free.
func (w *world) create(name string, at cluster.Site) *desktop {
	d := w.desktop(name, fmt.Sprintf("%x", w.next()))
	w.order(&order{site: at, command: ledger.Create{Name: name, Spec: d.spec()}})
	return d
}

// move asks for a move to a site or to a node.
func (d *desktop) move(to string) *order {
	c := ledger.RequestMove{Name: d.name, ID: fmt.Sprint("m", d.w.next()), To: cluster.Node(to).Site()}
	if to != string(c.To) {
		c.ToNode = cluster.Node(to)
	}
	return d.order(c)
}

// cancel asks for the end of the last move that was recorded.
func (d *desktop) cancel() *order {
	c := ledger.EndMove{Name: d.name, Outcome: ledger.Cancelled}
	if m := d.record.Move(""); m != nil {
		c.ID = m.ID
	}
	return d.order(c)
}

func (d *desktop) power(on bool) { d.order(ledger.SetPower{Name: d.name, On: on}) }

func (d *desktop) order(c ledger.Command) *order { return d.w.order(&order{name: d.name, command: c}) }
