package policy

import (
	"math"
	"time"
)

// A Tier groups pages by their chance of lasting until the desktop leaves. The likeliest is zero.
type Tier uint8

// Fleeting pages are not copied ahead. The tiers that are come before it, and the last of those only if the link has nothing better to do.
const Fleeting = Tier(len(lasting))

// An Amount is some pages, and what they take on the link.
type Amount struct {
	Pages int
	Bytes int64
}

// A Lack is what a standby lacks, by tier.
type Lack [Fleeting]Amount

// A Bid asks for the link, to send the tiers up to Through.
type Bid struct {
	Through Tier
	Need    Need
}

// A RefreshPhase is what a Refresh is doing.
type RefreshPhase uint8

// The phases. A look leads from Resting to Bidding and back, and a session from Bidding through Sending to Resting.
const (
	Resting RefreshPhase = iota
	Bidding
	Sending
)

// A Refresh decides when to copy a desktop ahead to one site, and which pages wait.
// At each look its owner calls Look, sorts what the standby lacks by TierOf, and calls Bid.
//
// A link that is too small cannot keep every standby fresh, and one that keeps them all equally stale makes everyone late.
// So a refresh is worth the chance that it is used soon, over all that its desktop will still cost: the cheapest are finished first.
type Refresh struct {
	Scale  Scale
	Memory int64 // the desktop's, in bytes

	phase      RefreshPhase
	prospect   Prospect
	began, now time.Time // the first look, and the latest
	looks      int
	left       time.Duration     // until the desktop is expected to leave
	repeats    [Fleeting]float64 // the most that a page of each tier has had

	sent      int64 // bytes, since it began
	confirmed time.Time
	churn     churn

	// As it last heard.
	thereIsWorse, backIsWorse bool
	back                      time.Duration
	rushes                    Rushes
}

// Look begins a look at the desktop.
func (r *Refresh) Look(now time.Time, p Prospect) {
	if at := r.notBefore(p); at.After(p.Goes) {
		p.Goes, p.Leaves = at, at
	}
	if r.looks++; r.began.IsZero() {
		r.began = now
	}
	r.now, r.prospect, r.left = now, p, max(p.Leaves.Sub(now), r.Scale.Clock(leastLeft))
	// A page that has changed again n times in the time that is remembered is expected to go on at that rate, at random.
	watched := now.Sub(r.began)
	remembered := watched.Seconds() * Faded(watched, r.Scale)
	for t, chance := range lasting {
		r.repeats[t] = -math.Log(chance) * remembered / r.left.Seconds()
	}
}

// AtFirstLooks reports whether there have been too few to show which pages keep changing.
func (r *Refresh) AtFirstLooks() bool { return r.looks < firstLooks }

// TierOf sorts a page. One that has just changed waits until a few looks have shown which keep changing.
func (r *Refresh) TierOf(w Warmth) Tier {
	if r.AtFirstLooks() && w.recent(r.now) {
		return Fleeting
	}
	return r.Tier(w.Repeats(r.now, r.Scale)-float64(w.scattered)/scatteredUnit, w.whole)
}

// Tier sorts a page that has changed again so many times, as Warmth.Repeats counts them. Whole says that it has been copied ahead whole.
func (r *Refresh) Tier(repeats float64, whole bool) (t Tier) {
	if !whole {
		repeats -= chanceRepeats
	}
	for t < Fleeting && repeats > r.repeats[t] {
		t++
	}
	return t
}

// Bid returns what to ask for, if a refresh is due. It chooses the tiers that give most for each byte, of which a small refresh wastes some on its session.
func (r *Refresh) Bid(lack Lack) (bid Bid, due bool) {
	full := max(r.Memory/fullRefreshPart, fullRefresh)
	if r.phase == Sending {
		full = 1
	}
	var sum Amount
	var useful float64
	for t, a := range lack {
		sum.Pages, sum.Bytes = sum.Pages+a.Pages, sum.Bytes+a.Bytes
		useful += float64(a.Bytes) * math.Pow(lasting[t]/lasting[0], lastingWeight)
		enough := sum.Bytes >= r.least() || sum.Pages >= refreshPages
		if share := useful / float64(max(sum.Bytes, full)); t == 0 || enough && !due || share > bid.Need.Worth {
			spare := Tier(t) == Fleeting-1 || r.prospect.Chance < usefulChance
			bid, due = Bid{Tier(t), Need{Class: AheadClass, Bytes: sum.Bytes, Worth: share, Spare: spare, Session: true}}, enough
		}
	}
	r.churn.note(r.now, r.sent+sum.Bytes, r.Memory/burstPart, r.Scale)
	bid.Need.Worth *= r.worth(r.cost(sum.Bytes))
	if due = due || r.now.Sub(r.confirmed) >= confirmEvery; r.phase != Sending {
		if r.phase = Resting; due {
			r.phase = Bidding
		}
	}
	return bid, due
}

// least returns the bytes that are worth a session.
func (r *Refresh) least() int64 {
	hours := min(max(r.left.Seconds()/r.Scale.Clock(Hour).Seconds(), 1), float64(Day/Hour))
	return max(leastRefresh, int64(hours*float64(r.Memory/refreshPart)))
}

// worth returns the trips that a mebibyte should make on time, if the desktop will cost so many bytes in all.
// One that has been late trip after trip counts for more each time, so that the same heavy users do not lose every day.
func (r *Refresh) worth(cost float64) float64 {
	p := r.prospect
	owed := missedWeights[min(p.Missed, len(missedWeights)-1)] * math.Pow(turnWeight, float64(min(p.Turns, turnAfter)))
	return p.Chance * (1 - p.Later) * owed * worthUnit / cost
}

// cost returns the bytes that it should still take to have the desktop arrive: what the standby
// lacks, and what will change until it leaves, at its recent rate. Until that is known, this stay and the usual one together stand for it.
func (r *Refresh) cost(lacking int64) float64 {
	p := r.prospect
	rate := float64(r.sent+lacking+p.UsualBytes) / max(r.now.Sub(r.began)+p.UsualStay, r.Scale.Clock(leastWatched)).Seconds()
	if c := &r.churn; c.seconds > r.Scale.Clock(leastWatched/2).Seconds() {
		rate = c.bytes / c.seconds
	}
	return float64(lacking+leastRefresh) + churnWeight*rate*r.left.Seconds()
}

// Thin reports whether pages have each changed so little that they take the nodes longer than the link.
// To copy them ahead saves a move some work, and the link next to nothing.
func Thin(a Amount, capacity int64) bool {
	return time.Duration(a.Pages)*pageWork > OnLink(a.Bytes, capacity)
}

// Inquiry returns what to ask for, to learn what a keeper holds.
func (r *Refresh) Inquiry() Need {
	r.phase = max(r.phase, Bidding)
	return Need{Class: AheadClass, Bytes: InquiryBytes, Worth: r.worth(InquiryBytes), Spare: r.prospect.Chance < usefulChance, Session: true}
}

// Opened says that a session has begun. If it breaks off, the keeper may hold less than was sent.
func (r *Refresh) Opened() { r.phase, r.confirmed = Sending, time.Time{} }

// Sent counts bytes that have been copied ahead.
func (r *Refresh) Sent(bytes int64) { r.sent += bytes }

// Confirmed says that the session has ended well, so that the keeper holds all that was sent.
func (r *Refresh) Confirmed(now time.Time) { r.confirmed = now }

// Closed says that the refresh holds no session and no place on the link.
func (r *Refresh) Closed() { r.phase = Resting }

// SentAhead returns the bytes that have been copied ahead.
func (r *Refresh) SentAhead() int64 { return r.sent }

// Began returns the time of the first look, or zero.
func (r *Refresh) Began() time.Time { return r.began }

// NextLook returns when to look again: often early in a stay and near its expected end, and never so often that scans cost much.
func (r *Refresh) NextLook() time.Time {
	gap := max(min(r.now.Sub(r.began)/lookPart, r.left/lookPart, r.Scale.Clock(longestLook)), r.scanGap())
	switch {
	case r.phase != Resting:
		gap = max(gap, queuedLooks*r.scanGap())
	case r.AtFirstLooks():
		gap = ShortestLook
	}
	if wait := r.prospect.Goes.Sub(r.now); wait > 0 {
		gap = min(gap, max(wait, ShortestLook))
	}
	return r.now.Add(gap)
}

// NextLookOfMove returns when a move that waits for the link should be sized again, given the wait that it was last told to expect.
func (r *Refresh) NextLookOfMove(last time.Time, wait time.Duration) time.Time {
	return last.Add(max(2*queuedLooks*r.scanGap(), wait/2))
}

func (r *Refresh) scanGap() time.Duration {
	return min(max(OnLink(r.Memory, scanRate), ShortestLook), longestScanGap)
}
