package policy

import (
	"math"
	"time"
)

// A Tier groups pages by their chance of lasting until the desktop leaves. The likeliest is zero.
type Tier uint8

// Fleeting pages are not copied ahead. The tiers that are come before it.
const Fleeting Tier = 3

var lasting = [Fleeting]float64{kT0, kT1, kT2}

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

// A Refresh decides when to copy a desktop ahead to one site, and which pages wait.
// At each look its owner calls Look, sorts what the standby lacks by TierOf, and calls Bid.
type Refresh struct {
	Scale  Scale
	Memory int64 // the desktop's, in bytes

	prospect   Prospect
	began, now time.Time         // the first look, and the latest
	left       time.Duration     // until the desktop is expected to leave
	most       [Fleeting]float64 // repeats, that a page of each tier may have had
	looks      int

	sent      int64 // bytes, in this stay
	open      bool
	confirmed time.Time
}

// Look begins a look at the desktop.
func (r *Refresh) Look(now time.Time, p Prospect) {
	if r.looks++; r.began.IsZero() {
		r.began = now
	}
	r.now, r.prospect = now, p
	r.left = max(p.Leaves.Sub(now), r.Scale.Clock(DayTime(kTauMin)*Minute))
	fade := r.Scale.Clock(DayTime(kFade * float64(Hour))).Seconds()
	remembered := -fade * math.Expm1(-now.Sub(r.began).Seconds()/fade)
	for t, chance := range lasting {
		r.most[t] = -math.Log(chance) * remembered / r.left.Seconds()
		if kHeavy > 0 {
			r.most[t] = (1/chance - 1) * remembered / r.left.Seconds()
		}
	}
}

// TierOf sorts a page. No changed page is sent until a few looks have shown which keep changing.
func (r *Refresh) TierOf(w Warmth) Tier {
	if r.looks < firstLooks && w.recent(r.now) {
		return Fleeting
	}
	return r.Tier(w.Repeats(r.now, r.Scale))
}

// Tier sorts a page that has changed again so many times, as Warmth.Repeats counts them.
func (r *Refresh) Tier(repeats float64) (t Tier) {
	repeats -= kOffset
	for t < Fleeting && repeats > r.most[t] {
		t++
	}
	return t
}

// Bid returns what to ask for, if a refresh is due.
func (r *Refresh) Bid(lack Lack) (bid Bid, due bool) {
	var all int64
	for _, a := range lack {
		all += a.Bytes
	}
	worth := r.prospect.Chance * mib / r.cost(all)
	if r.prospect.Missed >= int(kMissed) {
		worth *= math.Pow(4, float64(r.prospect.Missed+1)-kMissed)
	}
	if kUrg > 0 {
		worth /= math.Pow(r.left.Seconds()*float64(r.Scale)/3600+1, kUrg)
	}
	var sum Amount
	var useful float64
	bid.Need = Need{Class: AheadClass, Session: true, Spare: true}
	for t, a := range lack {
		sum.Pages, sum.Bytes = sum.Pages+a.Pages, sum.Bytes+a.Bytes
		useful += float64(a.Bytes) * math.Pow(lasting[t]/lasting[0], kGamma)
		enough := sum.Bytes >= max(leastRefresh, r.Memory/refreshPart) || sum.Pages >= refreshPages
		overhead := float64(r.Memory) / kTrickle
		if r.open {
			overhead = 1
		}
		if w := worth * useful / (float64(sum.Bytes) + overhead); t == 0 || enough && !due || kX == 0 && w > bid.Need.Worth {
			bid.Through, bid.Need.Bytes, bid.Need.Worth, bid.Need.Spare = Tier(t), sum.Bytes, w, float64(t) >= kSpare || r.prospect.Chance < 0.5
			due = enough
		}
	}
	if kY > 0 {
		return bid, false
	}
	return bid, due || r.now.Sub(r.confirmed) >= confirmEvery
}

// cost returns the bytes that it should still take to have the desktop arrive.
func (r *Refresh) cost(lacking int64) float64 {
	p := r.prospect
	seen, over := float64(r.sent+lacking)+kUsual*float64(p.UsualBytes), r.now.Sub(r.began).Seconds()+kUsual*p.UsualStay.Seconds()
	rate := seen / max(over, r.Scale.Clock(Hour).Seconds())
	return float64(lacking) + kFuture*rate*r.left.Seconds() + kSunk*float64(r.sent) + leastRefresh
}

const mib = 1 << 20

// Inquiry returns what to ask for, to learn what a keeper holds.
func (r *Refresh) Inquiry() Need {
	return Need{Class: AheadClass, Bytes: InquiryBytes, Worth: r.prospect.Chance * mib / InquiryBytes, Session: true}
}

// Opened says that a session has begun. If it breaks off, the keeper may hold less than was sent.
func (r *Refresh) Opened() { r.confirmed, r.open = time.Time{}, true }

// Sent counts bytes that have been copied ahead.
func (r *Refresh) Sent(bytes int64) { r.sent += bytes }

// SentAhead returns their sum.
func (r *Refresh) SentAhead() int64 { return r.sent }

// Began returns the time of the first look, or zero.
func (r *Refresh) Began() time.Time { return r.began }

// Closed says that the session has ended well, so that the keeper holds all that was sent.
func (r *Refresh) Closed(now time.Time) { r.confirmed, r.open = now, false }

// NextLook returns when to look again.
func (r *Refresh) NextLook(bidding bool) time.Time {
	if r.looks < firstLooks {
		return r.now.Add(ShortestLook)
	}
	gap := min(time.Duration(float64(min(r.now.Sub(r.began), r.left))/kLookPart), r.Scale.Clock(DayTime(kLookMax)*Minute))
	gap = max(gap, r.scanTime())
	if bidding {
		gap = max(gap, 4*r.scanTime())
	}
	return r.now.Add(gap)
}

func (r *Refresh) scanTime() time.Duration {
	return min(max(OnLink(r.Memory, scanRate), ShortestLook), longestLook)
}

// NextLookOfMove returns when a move that waits for the link should be sized again, given the wait that it was last told to expect.
func (r *Refresh) NextLookOfMove(last time.Time, wait time.Duration) time.Time {
	return last.Add(max(queuedLooks*r.scanTime(), wait/2))
}
