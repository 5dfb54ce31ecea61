package policy

import (
	"cmp"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A Claim is one flow's place in the schedules of its two uplinks. It tells each scheduler what the
// flow needs and what the other has offered, so the two settle on a rate without talking to each other.
type Claim struct {
	ID FlowID

	// Reliable is as for a Schedule.
	Reliable bool

	// Outside means that the flow's other end is not in the cluster. Only one of its demands is then sent, and that one's grant stands for both.
	Outside bool

	// Doubted means that the last flow to its site broke off. It then holds nothing at either scheduler until the other has answered.
	Doubted bool

	stalled bool
	to      cluster.Node
	need    *Need // nil until there is one
	since   clock.Time
	told    Need
	toldAt  clock.Time
	news    bool // the schedulers should hear from it now
	seq     uint64
	grants  [2]heldGrant // up, then down
}

type heldGrant struct {
	Grant
	from cluster.Node
	at   clock.Time // zero if there has been none
	owed clock.Time // since when a demand has had no answer; zero if none is waiting for one
}

// Status is a flow's standing.
type Status struct {
	Known    bool  // both schedulers have answered
	Rate     int64 // granted now, in bytes a second
	Capacity int64 // of the slower uplink, as it is now thought to be
	Ceiling  int64 // and as its operator has it
	Place    int   // how many moves are ahead
	Wait     time.Duration
	Bytes    int64 // that the flow still has to send
	Far      bool  // the receiver's uplink is the one that holds it back

	Pressure, Back, Usual time.Duration // for a copy ahead: the greater of what its two uplinks' grants say
	Rushes                Rushes        // and those of both
}

// Soon reports whether a move's turn has come or is near, so that it should open its session.
func (s Status) Soon() bool { return s.Rate > 0 || s.Known && s.Place < soonPlace }

// Opens is Soon for a node that has so many sessions open, and whose bulk work has the given share. Places change all the time
// in a long queue, and a session costs its two nodes much the same whether or not it may send.
func (s Status) Opens(open int64, share float64) bool {
	return s.Rate > 0 || s.Soon() && open <= cmp.Or(SessionsAt(share), mostSessions)
}

// OpensEarly reports whether a move of so many bytes may open its session before it has heard of its place.
// A longer one would gain little by that, and might then hold the session through a long wait.
func OpensEarly(bytes, capacity int64) bool { return bytes < carried(capacity, shortMove) }

// Reset forgets the need and the grants of a flow that has told its schedulers that it is done.
func (c *Claim) Reset() { c.need, c.told, c.grants = nil, Need{}, [2]heldGrant{} }

// Redirect names the flow's receiver, which passes demands on to its site's scheduler.
func (c *Claim) Redirect(to cluster.Node) { c.to, c.news = to, c.news || to != c.to }

// Want says what the flow has to send, counting from now, and since when it has been waiting to.
// It reports whether that is news to its schedulers.
func (c *Claim) Want(now clock.Time, need Need, since clock.Time) (news bool) {
	was := c.told
	news = c.need == nil || need.Class != was.Class || need.Spare != was.Spare || need.Class == UserClass || need.Bytes > 2*was.Bytes ||
		apart(need.Worth, was.Worth) || c.Status(now).Rate == 0 && 2*need.Bytes < was.Bytes
	c.need, c.since, c.news = &need, since, c.news || news
	return news
}

// apart reports whether a change is large enough to tell a scheduler of at once.
func apart[N int64 | float64](a, b N) bool { return max(a, b) > min(a, b)+min(a, b)/newsPart }

// Revise corrects the bytes that the flow has to send.
func (c *Claim) Revise(by int64) {
	if c.need != nil {
		c.need.Bytes = max(c.need.Bytes+by, 0)
	}
}

// Stall says whether the flow waits for its receiver. While it does, it holds no rate and none of its nodes' sessions.
func (c *Claim) Stall(stalled bool) { c.stalled, c.news = stalled, c.news || stalled != c.stalled }

// Granted takes a scheduler's answer, and reports whether it is the latest.
func (c *Claim) Granted(now clock.Time, from cluster.Node, g Grant) bool {
	held, other := &c.grants[0], &c.grants[1]
	if g.Down {
		held, other = other, held
	}
	if from == held.from && g.Seq <= held.Seq && c.alive(now, held) {
		return false
	}
	// The other end can share out the difference, if it has granted any.
	if apart(held.Rate, g.Rate) && (other.Rate > 0 || min(held.Rate, g.Rate) == 0) || held.at == 0 && g.Rate == 0 {
		c.news = true
	}
	g.Quiet = min(max(g.Quiet, 0), longestQuiet)
	*held = heldGrant{Grant: g, from: from, at: now}
	if c.Outside {
		*other = *held
	}
	return true
}

func (c *Claim) alive(now clock.Time, g *heldGrant) bool {
	return g.at != 0 && (c.Reliable || now.Sub(g.at) <= grantLife+g.Quiet)
}

// Status returns the flow's standing.
func (c *Claim) Status(now clock.Time) Status {
	up, down := &c.grants[0], &c.grants[1]
	if !c.alive(now, up) || !c.alive(now, down) {
		return Status{}
	}
	far := down.Rate < up.Rate || down.Rate == up.Rate && down.Place > up.Place
	if c.told.Class == AheadClass { // in a crowd of those, even an idle end offers most of them nothing
		far = up.Wait == 0 && down.Wait > 0
	}
	return Status{
		Known: true, Rate: min(up.Rate, down.Rate), Capacity: min(up.Capacity, down.Capacity), Ceiling: min(up.Ceiling, down.Ceiling),
		Place: max(up.Place, down.Place), Wait: max(up.Wait, down.Wait), Bytes: c.told.Bytes,
		Far: far, Pressure: max(up.Pressure, down.Pressure), Back: max(up.Back, down.Back), Usual: max(up.Usual, down.Usual),
		Rushes: up.Rushes | down.Rushes,
	}
}

// Due returns when Tell should next be called.
func (c *Claim) Due(now clock.Time) clock.Time {
	if c.need == nil || c.Reliable && !c.news {
		return now.Add(never)
	}
	if c.Reliable {
		return now
	}
	up, down, status := &c.grants[0], &c.grants[1], c.Status(now)
	gap := waitingRepeat
	switch {
	case c.news:
		gap = demandGap
	case !status.Known:
		gap = min(max(c.toldAt.Sub(max(c.since, min(up.at, down.at)))/quietPart, activeRepeat), waitingRepeat)
	case c.told.Class == UserClass: // each reading of its meter is news
	case status.Rate > 0 && c.told.Bytes > 0 && OnLink(c.told.Bytes, status.Rate) < activeRepeat+lookahead:
		gap = 2 * demandGap
	case up.Rate > 0 && up.Quiet == 0, down.Rate > 0 && down.Quiet == 0, status.Rate > 0:
		gap = activeRepeat
	case up.owed == 0 && down.owed == 0:
		gap += min(up.Quiet, down.Quiet)
	}
	return c.toldAt.Add(gap)
}

// Usage is what a flow has done with its grants.
type Usage struct {
	Sent   int64   // bytes, ever
	Usable int64   // the most that it seems able to use, in bytes a second
	Sample *Sample // nil unless it has been sending
}

// Unhindered is the usage of a flow that has shown no limit of its own.
var Unhindered = Usage{Usable: unlimited}

// Tell returns the demands for the two schedulers, and the node to which the second should be sent.
// It returns no node if the flow has never had a need.
func (c *Claim) Tell(now clock.Time, usage Usage, done bool) (up, down Demand, via cluster.Node) {
	if c.need == nil {
		return up, down, ""
	}
	c.seq++
	c.told, c.toldAt, c.news = *c.need, now, false
	if c.stalled {
		c.told.Bytes, c.told.Floor, c.told.Session = 0, 0, false
	}
	if c.told.Class < MoveClass { // it sends datagrams, so its idle stream says nothing of what it uses
		usage.Usable = unlimited
	}
	limit := func(other *heldGrant) int64 {
		switch {
		case c.Outside, other.at == 0 && !c.Doubted && (other.owed == 0 || now.Sub(other.owed) <= firstAnswerWithin):
			return usage.Usable
		case c.alive(now, other):
			return min(other.Rate, usage.Usable)
		}
		return 0
	}
	up = Demand{Flow: c.ID, Seq: c.seq, Done: done, Need: c.told, Waited: max(now.Sub(c.since), 0), Sent: usage.Sent, Sample: usage.Sample}
	down = up
	up.Peer, up.Limit = c.to.Site(), limit(&c.grants[1])
	down.Peer, down.Limit, down.Down, down.To = c.ID.Node.Site(), limit(&c.grants[0]), true, c.to
	for i := range c.grants {
		c.grants[i].owed = cmp.Or(c.grants[i].owed, now)
	}
	if g := &c.grants[1]; g.at != 0 && now.Sub(g.owed) <= missedActive*activeRepeat {
		return up, down, g.from // straight to the scheduler, while it answers
	}
	return up, down, c.to
}
