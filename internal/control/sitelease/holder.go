package sitelease

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/port"
)

const (
	// askEvery is the time between a node's rounds of questions. It is less just after the daemon has started.
	askEvery = time.Second

	// keptRounds is how many of them may be answered.
	keptRounds = 16

	// The leader renews a lease once this part of it has gone, or of a minute if that is less. The other nodes ask for themselves only if it fails to.
	leaderPart = 12
	othersPart = 3
	pacedAs    = time.Minute

	forever = clock.Time(math.MaxInt64)
)

// A round is a node's questions of one moment, from which the leases in their answers count.
type round struct {
	nonce uint64
	at    clock.Time
}

// A Holder is a node's knowledge of the leases that other sites have granted to its own. Its methods are called on the loop.
type Holder struct {
	node   *port.Node
	port   Port
	length time.Duration
	file   File
	unkept bool // the file could not be written

	shortened clock.Time // when that last was

	ends    map[cluster.Site]clock.Time // none is later than the grantor reckons
	told    map[cluster.Site]clock.Time // the same for leases whose grantors owed this site no revocation
	rounds  []round                     // oldest first
	renewed map[cluster.Site]clock.Time // when each lease was last granted, or a little before
	word    *clock.Time                 // when an operator last gave a waiver, which may be before the machine booted
	started clock.Time
	turn    int
	urged   bool // by a neighbour that is wanting
	wanting bool // a copy has waited for a renewal since the last round
	spacing
	inTouch int // the rounds in a row in which this node held most sites' leases

	strangers map[cluster.Site][]cluster.Site // of each grantor; a site that has come to know another does not forget it
	heeding   []cluster.Site                  // found since the last round, for the ledger
	noting    bool
	overdue   map[cluster.Site]int // for so many rounds of this node as the leader
	behind    map[cluster.Site]bool

	promises

	informed clock.Time // what Informed has found since the last round, since it is asked for each of a user's packets
}

// NewHolder returns a holder that has no lease, and takes none for longer than length.
func NewHolder(node *port.Node, p Port, length time.Duration, file File) *Holder {
	return &Holder{node: node, port: p, length: length, file: file, ends: map[cluster.Site]clock.Time{}, told: map[cluster.Site]clock.Time{}, renewed: map[cluster.Site]clock.Time{}, strangers: map[cluster.Site][]cluster.Site{}, behind: map[cluster.Site]bool{},
		promises: promises{heard: map[cluster.Site]promise{}, confirmed: map[cluster.Site]uint64{}}}
}

// Start begins to ask. The daemon need not have joined its site, so it has the leases by the time that it adopts its desktops.
func (h *Holder) Start() {
	h.started = h.node.Now()
	h.recall()
	h.node.Loop.After(0, h.ask)
}

func (h *Holder) ask() {
	r, self := round{h.node.Rand.Uint64() | 1, h.node.Now()}, h.node.Self.Node
	h.rounds = append(h.rounds[max(len(h.rounds)+1-keptRounds, 0):], r)
	h.turn, h.informed = h.turn+1, 0
	h.keep()
	part, leader := time.Duration(othersPart), h.port.Leader()
	if leader == self || h.wanting || h.urged {
		part = leaderPart
	}
	others := slices.DeleteFunc(slices.Clone(h.node.Roster.Sites()), func(site cluster.Site) bool { return site == h.node.Site() || h.node.State().LostSites[site] })
	lacking, ask, contenders := h.wanting, Ask{Nonce: r.nonce, Renew: h.wanting}, h.node.State().Contenders()
	h.wanting, h.urged = false, false
	h.space(others)
	for _, site := range others {
		news := len(contenders) > 0 && h.node.Now() >= h.due(site, part).Add(-h.slackOf(site)) // any site may have the word that one is off
		if !h.fresh(site, part) || news || h.unnoted(site) || h.mayBeBehind(site) {
			h.node.SendSite(site, h.turn, directory.AmILost{Nonce: r.nonce, For: self, Confirm: h.confirmed[site], Off: contenders})
		}
		lacking = lacking || !h.fresh(site, othersPart)
	}
	ask.Recent = !lacking && h.slack > 0 && h.Asking() > recentFor
	for _, n := range h.node.Roster.Nodes(h.node.Site()) {
		if n != self && (len(others) > 0 && (lacking || n == leader) || h.node.State().SiteLeases.Waived) {
			h.node.Send(n, ask)
		}
	}
	h.endWaiver()
	h.noteHeeding()
	h.notePromises()
	h.noteSilences()
	h.node.Loop.After(min(port.BackOff(r.at.Sub(h.started)), askEvery), h.ask)
}

// unnoted reports whether this node leads a ledger that has yet to record that a site heeds this one.
func (h *Holder) unnoted(site cluster.Site) bool {
	return h.node.Leading() && !slices.Contains(h.node.State().SiteLeases.Heeding, site)
}

func (h *Holder) noteHeeding() {
	if len(h.heeding) > 0 && !h.noting && h.node.Current() {
		h.noting = true
		h.node.Propose(ledger.NoteHeeding{Sites: h.heeding}, func(error) { h.noting, h.heeding = false, nil })
	}
}

// fresh reports whether a site's lease is not due for renewal. One that lets no user in is due at once.
func (h *Holder) fresh(site cluster.Site, part time.Duration) bool {
	return h.told[site] >= h.ends[site].Add(-askEvery) && h.node.Now() < h.due(site, part)
}

// due returns when a part of a site's lease has gone.
func (h *Holder) due(site cluster.Site, part time.Duration) clock.Time {
	renewed := h.renewed[site]
	return renewed.Add(min(h.ends[site].Sub(renewed), pacedAs)/part + h.slackOf(site))
}

// Receive takes the answers to this node's questions, and its neighbours' questions. It ignores any other message.
func (h *Holder) Receive(from cluster.Node, msg any) {
	local := from.Site() == h.node.Site()
	switch msg := msg.(type) {
	case directory.NotLost:
		behind := h.showsBehind(msg)
		if _, ok := h.askedAt(msg.Nonce); ok {
			h.behind[from.Site()] = behind
		}
		if !local && !behind {
			h.take(msg.Nonce, from.Site(), msg.Lease, 0, msg.Strangers, !msg.Owes)
			h.hearPromise(from.Site(), msg)
			if len(msg.Ended) == 0 && h.unnoted(from.Site()) {
				h.heeding = append(ledger.Except(h.heeding, from.Site()), from.Site())
			}
		}
	case Held: // with nothing off for drift: at any moment some node's clock counts it down, and its grantor allows for the slowest
		if asked, ok := h.askedAt(msg.Nonce); ok && local && msg.Word != nil {
			h.waive(asked.Add(-*msg.Word))
		}
		for site, left := range msg.Left {
			if local {
				h.take(msg.Nonce, site, left, msg.Age[site], msg.Strangers[site], false)
			}
			if told := msg.Told[site]; local && told > 0 {
				h.take(msg.Nonce, site, told, msg.Age[site], msg.Strangers[site], true)
			}
		}
	case Ask:
		h.urged = h.urged || local && msg.Renew
		if held := h.held(msg); local && (len(held.Left) > 0 || held.Word != nil) {
			h.node.Send(from, held)
		}
	}
}

// held returns the answer to a neighbour's Ask.
func (h *Holder) held(q Ask) Held {
	type lengths = map[cluster.Site]time.Duration
	now := h.node.Now()
	held := Held{q.Nonce, lengths{}, lengths{}, lengths{}, map[cluster.Site][]cluster.Site{}, nil}
	if h.word != nil {
		held.Word = new(now.Sub(*h.word))
	}
	for site, end := range h.ends {
		strangers := h.strangers[site]
		if end <= now || q.Recent && now.Sub(h.renewed[site]) > recentFor || len(strangers) > 0 && h.node.State().Version < ledger.Version6 {
			continue
		}
		held.Left[site], held.Told[site], held.Age[site] = end.Sub(now), max(h.told[site].Sub(now), 0), now.Sub(h.renewed[site])
		if len(strangers) > 0 {
			held.Strangers[site] = strangers
		}
	}
	return held
}

// askedAt returns the time of a round that may still be answered.
func (h *Holder) askedAt(nonce uint64) (clock.Time, bool) {
	if i := slices.IndexFunc(h.rounds, func(r round) bool { return r.nonce == nonce }); i >= 0 {
		return h.rounds[i].at, true
	}
	return 0, false
}

func (h *Holder) take(nonce uint64, from cluster.Site, length, age time.Duration, strangers []cluster.Site, told bool) {
	asked, ok := h.askedAt(nonce)
	if !ok {
		return
	}
	if earlier, held := h.strangers[from]; held {
		strangers = ledger.Except(strangers, ledger.Except(strangers, earlier...)...)
	}
	end := asked.Add(min(length, h.length))
	if last, held := h.renewed[from]; !held || last < asked.Add(-age) { // which may be before the machine booted
		h.renewed[from] = asked.Add(-age)
	}
	h.ends[from], h.strangers[from] = max(h.ends[from], end), strangers
	if told {
		h.told[from] = max(h.told[from], end)
	}
}

// End returns until when a desktop that has the given standbys may run.
func (h *Holder) End(standbys []cluster.Site) clock.Time {
	return max(h.waivedUntil(), h.against(h.ends, h.node.State().Rivals(standbys), h.node.State().SiteLeases.Running))
}

// Informed reports whether the site has lately heard from enough of the others to have been told of any revocation that most of them have.
// One that has never granted a lease is not waited for, and once it is lost does not count at all.
func (h *Holder) Informed() bool {
	if state := h.node.State(); h.informed <= h.node.Now() {
		leases := state.SiteLeases
		h.informed = h.against(h.told, state.Rivals(ledger.Except(leases.Heeding, leases.Off...)), ledger.Except(leases.Running, state.Heedless(leases.Running...)...))
	}
	return max(h.informed, h.waivedUntil()) > h.node.Now()
}

// Asking returns for how long the daemon has been asking for leases.
func (h *Holder) Asking() time.Duration { return h.node.Now().Sub(h.started) }

// against returns a time until which this site may go on beside all the rivals. That may be too early, but only if it is far off.
func (h *Holder) against(ends map[cluster.Site]clock.Time, rivals, lost []cluster.Site) clock.Time {
	end, far := forever, h.node.Now().Add(min(h.length, pacedAs)/2)
	for _, site := range rivals {
		if ends[site] >= far { // which spares nearly every disk request the sorting
			end = min(end, ends[site])
		} else {
			end = min(end, h.beside(ends, site, lost))
		}
	}
	return end
}

// beside returns until when this site has the rival's lease or those of most sites, among which some lost ones count.
func (h *Holder) beside(ends map[cluster.Site]clock.Time, rival cluster.Site, lost []cluster.Site) clock.Time {
	if slices.Contains(h.node.State().SiteLeases.Unheard, rival) {
		return ends[rival]
	}
	return max(ends[rival], h.ofMost(ends, rival, lost))
}

// others returns the other sites of the ledger, and some lost ones.
func (h *Holder) others(lost []cluster.Site) []cluster.Site {
	state := h.node.State()
	return append(ledger.Except(state.Directory.Sites, state.Site), lost...)
}

// ofMost returns until when this site and those whose leases it holds outnumber the rest.
// One that the rival may not know of counts only while it is silent, since the rival would not wait for it.
// A lost one is silent, since the rival may have fenced it already.
func (h *Holder) ofMost(ends map[cluster.Site]clock.Time, rival cluster.Site, lost []cluster.Site) clock.Time {
	weight := func(strangers []cluster.Site) int {
		if slices.Contains(strangers, rival) {
			return 0
		}
		return 1
	}
	others, lead := h.others(lost), weight(h.node.State().Strangers())
	for _, site := range others {
		lead += weight(h.strangers[site])
	}
	end := func(site cluster.Site) clock.Time {
		if slices.Contains(lost, site) {
			return 0
		}
		return ends[site]
	}
	slices.SortFunc(others, func(a, b cluster.Site) int { return cmp.Compare(end(a), end(b)) })
	for _, site := range others {
		if lead -= 1 + weight(h.strangers[site]); lead <= 0 {
			return end(site)
		}
	}
	return forever
}
