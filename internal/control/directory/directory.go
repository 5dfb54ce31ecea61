// Package directory is a site's dealings with the others about names: who may use one, where its desktop is, and which sites are lost.
// The answers are in the ledger. This package asks and answers the questions. Labels such as N2 are the rules of docs/dev/ownership.md.
package directory

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/control/access"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/port"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// A Port is what a Directory needs besides its node.
type Port interface {
	// Refresh calls done once this node's ledger is as new as any node's is now, or with false once the node has no lease.
	Refresh(done func(fresh bool))

	// ShutsOut is as in access.Port.
	ShutsOut(*ledger.Desktop, pki.TokenID) bool
}

// Revocations are those that a name sync carries beside the names. They are an access.Guard's.
type Revocations interface {
	// Syncing says that another site has begun a name sync, and whether it asks for them in that.
	Syncing(site cluster.Site)

	// Answer returns those that another site asks for, and Recalled takes those that one has sent.
	Answer(access.Recall) []ledger.Revocation
	Recalled(answer []ledger.Revocation, owed []int)

	// Owed returns the places in an answer of those that some site may lack.
	Owed(answer []ledger.Revocation) []int
}

// A Directory is a node's part in it. Its methods are called on the loop.
type Directory struct {
	node     *port.Node
	port     Port
	standing *Standing

	searches  map[uint64]*search
	polls     map[uint64]func(Polled, error)
	questions map[string]*Questions // by name
	nameSync  nameSync
	muster    muster
	lodging   lodging
	covers    covers
	watch     *watch
	leftovers leftovers
}

// New returns a directory that tells the standing of the losses that it hears of.
func New(node *port.Node, p Port, standing *Standing, revocations Revocations) *Directory {
	d := &Directory{node: node, port: p, standing: standing, searches: map[uint64]*search{}, polls: map[uint64]func(Polled, error){}, questions: map[string]*Questions{}}
	d.nameSync = nameSync{node: node, standing: standing, revocations: revocations, alarm: loop.NewAlarm(node.Loop, d.nameSync.repeat)}
	d.muster = muster{node: node, alarm: loop.NewAlarm(node.Loop, d.muster.ask)}
	d.lodging = lodging{node: node, alarm: loop.NewAlarm(node.Loop, d.lodging.repeat)}
	d.covers, d.watch = covers{node: node}, newWatch(node)
	d.leftovers = leftovers{node: node, alarm: loop.NewAlarm(node.Loop, d.leftovers.ask), awaited: -1, aside: map[Declare]bool{}, pending: map[Declare]bool{}}
	return d
}

// Follow is called after each change to the ledger.
func (d *Directory) Follow() {
	d.nameSync.follow()
	d.muster.follow()
	d.lodging.follow()
	d.covers.follow()
	d.leftovers.follow()
}

// Elected is called when the ledger has a new leader.
func (d *Directory) Elected() { d.nameSync.repeat() }

// Receive takes this package's messages once the daemon has joined its site, and ignores any other.
func (d *Directory) Receive(from cluster.Node, msg any) {
	switch msg := msg.(type) {
	case Claim:
		d.claimed(from, msg)
	case Taken:
		if claim, ok := claimOf(d.node.State(), msg.Name); ok && claim.ID == msg.ID && d.questions[msg.Name] != nil {
			d.questions[msg.Name].propose(ledger.Grant{Name: msg.Name, ID: msg.ID})
		}
	case Notice:
		d.noticed(from, msg)
	case Noticed:
		if slices.Contains(d.node.State().Desktop(msg.Name).Tell, from.Site()) {
			port.ProposeOnce(d.node, ledger.Told{Name: msg.Name, Site: from.Site(), Epoch: msg.Epoch}, nil)
		}
	case Locate:
		d.sought(msg)
	case Located:
		if s := d.searches[msg.Search]; s != nil {
			s.answered(msg)
		} else if msg.Search == d.leftovers.search {
			d.leftovers.located(msg)
		} else if msg.Search == d.muster.search {
			d.muster.answered(from.Site(), msg)
		} else if q := d.questions[msg.Name]; q != nil && q.twinSearch != 0 && q.twinSearch == msg.Search {
			q.heardOfTwin(from.Site(), msg)
		} else if q != nil && q.pursuit != 0 && q.pursuit == msg.Search {
			q.pursued(from.Site(), msg)
		} else if q != nil {
			q.canvassed(from.Site(), msg)
		}
	case Poll:
		d.polled(from, msg)
	case Polled:
		d.endPoll(msg, nil)
	case WentBack:
		d.wentBack(from, msg)
	case WentBackHeard:
		d.wentBackHeard(from.Site(), msg)
	case Overtaken:
		d.overtaken(msg)
	case AmILost:
		d.node.Send(from, NotLost(msg))
	case Prove:
		d.standing.prove(from, msg.Site)
	case Proven:
		d.standing.heardLost(msg.Site, from, msg.Proof)
	case ListNames:
		if d.nameSync.asked(from, msg); msg.Review != 0 {
			d.lodging.noteEra(from.Site(), msg.Era)
		}
		if msg.After == "" && msg.View == d.node.State().Directory.View {
			d.nameSync.revocations.Syncing(from.Site())
		}
	case Declare:
		d.declared(from, msg)
	case Declared:
		delete(d.leftovers.pending, Declare(msg))
	case Lodge:
		d.lodging.asked(from, msg, d.nameSync.agreed())
	case Lodged:
		d.lodging.answered(from.Site(), msg)
	case NameList:
		d.nameSync.answered(from, msg)
	}
}
