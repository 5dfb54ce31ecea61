package directory

import (
	"errors"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/control/access"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/port"
)

const maxRoll = 128 // sightings in one message

// While more sites than this are awaited, each is asked less often, so that a node's repeats have a bound.
const fewSites = 8

// answersWithin is how long a review waits for more answers, before the witnesses' word will do.
// The others may know of a revocation or a checkpoint that no witness has heard of.
const answersWithin = 2 * time.Second

// The messages of a name sync (N2). Any node answers for its site, with a roll once its ledger has the same View.
// Both name the sites that their sender has lost, since a site that is new, or was cut off, has not been told of them (N3).
type (
	// ListNames asks what a site knows of the names, after the given one, that the sender's site is a registrar of.
	ListNames struct {
		View  uint64
		After string
		Lost  []cluster.Site `cbor:",omitempty"`

		// Review, unless it is zero, asks for all names, for that round of a review (N4).
		Review uint64 `cbor:",omitempty"`

		// Recall asks for revocations too.
		Recall access.Recall `cbor:",omitzero"`

		Era ledger.Era `cbor:",omitempty"` // the sender's
	}

	// NameList answers it. A roll of fewer than maxRoll is the last.
	NameList struct {
		ListNames
		Roll        []ledger.Sighting
		Revocations []ledger.Revocation   `cbor:",omitempty"`
		Owed        []int                 `cbor:",omitempty"` // the places, in those, of the ones that some site may lack
		Graves      []ledger.Sighting     `cbor:",omitempty"` // for a review, of the names in Roll
		Checkpoints []ledger.Checkpointed `cbor:",omitempty"` // likewise
		Kept, Own   ledger.Serial         `cbor:",omitzero"`  // as in ledger.Enrol
		Granting    bool                  `cbor:",omitempty"` // likewise

		Recollection ledger.Recollection `cbor:",omitzero"`
	}
)

// A nameSync is the reading of other sites' rolls. Every node keeps the alarm, and the leader asks.
type nameSync struct {
	node        *port.Node
	standing    *Standing
	revocations Revocations
	alarm       *loop.Alarm
	view        uint64
	round       uint64 // of the review
	began       clock.Time
	progressed  clock.Time                 // when it began, or a part of a roll last came for the first time
	parts       map[cluster.Site]*rollCall // nil while there is no name sync
	trails      trails
}

type rollCall struct {
	after     string        // all up to this name is in the ledger
	recall    access.Recall // likewise for revocations
	proposing bool
	aware     bool // the site has lost all that this one has
	again     bool // the roll has been read to its end before
	partial   bool // the site was not granting when it read some part
	unsure    bool // nor sure of its revocations
	busy      bool // a desktop in an earlier part was in a cutover, so the roll must be read again
}

// follow starts a name sync that the ledger has begun, and forgets one that it has ended.
func (m *nameSync) follow() {
	switch dir := m.node.State().Directory; {
	case len(dir.Awaited) == 0:
		m.parts, m.trails = nil, nil
	case m.parts == nil || m.view != dir.View || m.round != dir.Review.Round:
		m.view, m.round, m.began, m.parts = dir.View, dir.Review.Round, m.node.Now(), map[cluster.Site]*rollCall{}
		m.progressed, m.trails = m.began, trails{}
		m.alarm.In(0)
	}
}

func (m *nameSync) repeat() {
	if m.parts == nil || m.node.Joined() == 0 {
		return
	}
	if m.node.Leading() && !m.awaitsNode() {
		for _, site := range m.node.State().Directory.Awaited {
			m.ask(site)
		}
		// An earlier version would count witnesses that may have been restored too.
		if state := m.node.State(); m.node.Now().Sub(m.progressed) >= answersWithin && state.Version >= ledger.Version6 && state.Corroborated() {
			port.ProposeOnce(m.node, ledger.Corroborate{}, nil)
		}
	}
	m.alarm.In(max(port.BackOff(m.node.Now().Sub(m.began)), port.Repeat*time.Duration(len(m.node.State().Directory.Awaited))/fewSites))
}

func (m *nameSync) ask(site cluster.Site) {
	if m.parts[site] == nil {
		m.parts[site] = &rollCall{}
	}
	if call := m.parts[site]; !call.proposing {
		m.node.SendSite(site, m.node.Rand.IntN(1<<16), ListNames{m.view, call.after, m.node.State().Lost(), m.round, call.recall.Asking(), m.node.State().Witnessing.Era})
	}
}

func (m *nameSync) asked(from cluster.Node, q ListNames) {
	if !m.node.Current() {
		return
	}
	m.hearOfLosses(from, q.Lost)
	answer := NameList{ListNames: ListNames{m.node.State().Directory.View, q.After, m.node.State().Lost(), q.Review, q.Recall, m.node.State().Witnessing.Era}}
	if q.View == answer.View && !m.node.State().Settling() && (q.Review == 0 || !m.node.State().Expecting(from.Site())) {
		answer.Roll = m.node.State().Roll(from.Site(), q.After, maxRoll, q.Review != 0)
		serials := m.node.State().Witnessing
		answer.Kept, answer.Own, answer.Granting = serials.Kept[from.Site()], serials.Latest(), m.node.State().Granting()
		answer.Revocations, answer.Recollection = m.revocations.Answer(q.Recall), m.node.State().Recollection()
		if answer.Owed = m.revocations.Owed(answer.Revocations); q.Review != 0 {
			answer.Graves, answer.Checkpoints = m.node.State().GravesAt(from.Site(), answer.Roll), m.node.State().Checkpoints(answer.Roll)
		}
	} else {
		answer.View = 0 // or the asker could take it for an empty roll, if its own view has changed meanwhile
	}
	m.node.Send(from, answer)
}

func (m *nameSync) hearOfLosses(from cluster.Node, lost []cluster.Site) {
	for _, site := range lost {
		if site != m.node.Site() {
			m.standing.heardLost(site, from, cluster.Proof{})
		}
	}
}

func (m *nameSync) answered(from cluster.Node, msg NameList) {
	if m.hearOfLosses(from, msg.Lost); m.standing.missed(msg.Lost) {
		return
	}
	site := from.Site()
	call := m.parts[site]
	if call != nil && len(ledger.Except(m.node.State().Lost(), msg.Lost...)) == 0 {
		call.aware = true
	}
	if call == nil || call.proposing || msg.View != m.view || msg.Review != m.round || msg.After != call.after || len(msg.Roll) > maxRoll {
		return
	}
	if !msg.Recall.Asks || msg.Recall.Is(call.recall) {
		m.enrol(site, call, msg)
	}
}

// agreed returns the View if every site of it has recorded this one's losses, and otherwise zero.
func (m *nameSync) agreed() uint64 {
	dir := m.node.State().Directory
	if slices.ContainsFunc(dir.Awaited, func(site cluster.Site) bool {
		return m.view != dir.View || m.parts[site] == nil || !m.parts[site].aware
	}) {
		return 0
	}
	return dir.View
}

// enrol records a part of a site's roll and revocations, and asks for the next.
func (m *nameSync) enrol(site cluster.Site, call *rollCall, part NameList) {
	roll, revocations := part.Roll, part.Revocations
	if call.partial = call.partial || !part.Granting; !call.again {
		m.progressed = m.node.Now()
	}
	m.revocations.Recalled(revocations, part.Owed)
	recall, recalled := call.recall.Next(revocations)
	last := len(roll) < maxRoll && recalled
	c := ledger.Enrol{Site: site, View: m.view, Roll: roll, Last: last && !call.busy, Review: m.round, Kept: part.Kept, Own: part.Own, Era: part.Era, Granting: !call.partial}
	call.unsure = call.unsure || !part.Recollection.Sure
	c.Recollection = ledger.Recollection{Gap: part.Recollection.Gap, Sure: !call.unsure}
	if state := m.node.State(); state.Version < ledger.Version6 { // whose older nodes would drop these
		for i := range roll {
			roll[i].Defers, roll[i].Leaving = false, 0
		}
	} else if m.trails.read(state, site, roll); c.Last && c.Review != 0 {
		c.Leads = m.trails.leads(state, site)
	}
	if c.Review != 0 {
		c.Unowned = m.node.State().Unowned(site, roll, call.after, len(roll) == maxRoll)
		c.Roll = slices.DeleteFunc(append(m.node.State().Exhumed(part.Graves), roll...), func(seen ledger.Sighting) bool { return !m.node.State().Concerns(site, seen) })
		c.Checkpoints = slices.DeleteFunc(slices.Clone(part.Checkpoints), func(kept ledger.Checkpointed) bool { return !m.node.State().Challenges(kept) })
	}
	call.proposing = true
	m.node.Propose(c, func(err error) {
		busy := c.Review != 0 && errors.Is(err, ledger.ErrBusy)
		switch call.proposing = false; {
		case err != nil && !busy, m.parts[site] != call:
		case last:
			if !busy {
				m.trails.followed(c.Leads)
			}
			*call = rollCall{again: true}
		default:
			if call.recall, call.busy = recall, call.busy || busy; len(roll) > 0 {
				call.after = roll[len(roll)-1].Name
			}
			m.ask(site)
		}
	})
}

// SyncingNames returns for how long this node has known of a name sync that has not ended.
func (d *Directory) SyncingNames() time.Duration {
	if d.nameSync.parts == nil {
		return 0
	}
	return d.node.Now().Sub(d.nameSync.began)
}

// ReviewAwaitsNode reports whether a review is put off until the site has a second node.
// A forced ledger that may yet give way must tell other sites nothing, and a review ends in that.
func (d *Directory) ReviewAwaitsNode() bool { return d.nameSync.awaitsNode() }

func (m *nameSync) awaitsNode() bool { return m.round != 0 && m.node.Alone() }
