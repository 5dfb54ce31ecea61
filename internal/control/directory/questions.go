package directory

import (
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/port"
)

// Questions are what a site asks of others about one name: its claim, its twins, a rumour, and a cutover to a site that has been lost.
// Their owner times the repeats, and each turn goes to another node.
type Questions struct {
	node      *port.Node
	directory *Directory
	name      string
	propose   func(ledger.Command)

	twinSearch uint64
	gone       map[cluster.Site]clock.Time // when each site first said that its twin has
	pursuit    uint64
	doubt      doubt
}

// MustAsk reports whether Ask has anything to ask about a name.
func (d *Directory) MustAsk(name string) bool {
	_, claimed := claimOf(d.node.State(), name)
	rec := d.node.State().Desktop(name)
	_, rumoured := d.node.State().Rumoured(rec)
	return claimed || rumoured || len(rec.Twins) > 0
}

// Begin takes answers about a name until End, and gives propose the commands that they lead to. It may drop those, since they are repeated.
func (d *Directory) Begin(name string, propose func(ledger.Command)) *Questions {
	d.questions[name] = &Questions{node: d.node, directory: d, name: name, propose: propose, gone: map[cluster.Site]clock.Time{}}
	return d.questions[name]
}

// End forgets the questions.
func (q *Questions) End() { delete(q.directory.questions, q.name) }

// Ask asks about the name's twins and its rumour, and for the name itself.
func (q *Questions) Ask(turn int) {
	q.askTwins(turn)
	q.pursue(turn)
	if claim, ok := claimOf(q.node.State(), q.name); ok {
		q.node.SendSite(q.node.State().Registrar(q.name), turn, claim)
	}
}

func (q *Questions) record() *ledger.Desktop { return q.node.State().Desktop(q.name) }
