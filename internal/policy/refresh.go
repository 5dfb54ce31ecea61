package policy

import "time"

// A Tier groups pages by their chance of lasting until the desktop leaves. The likeliest is zero.
type Tier uint8

// Fleeting pages are not copied ahead. The tiers that are come before it.
const Fleeting Tier = 1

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

	now       time.Time
	prospect  Prospect
	looks     int
	confirmed time.Time
	worth     float64 // of the last bid
	open      bool
}

// Look begins a look at the desktop.
func (r *Refresh) Look(now time.Time, p Prospect) { r.now, r.prospect, r.looks = now, p, r.looks+1 }

// TierOf sorts a page. No changed page is sent until a few looks have shown which keep changing.
func (r *Refresh) TierOf(w Warmth) Tier {
	if w.Hot(r.now) || r.looks < firstLooks && w.recent(r.now) {
		return Fleeting
	}
	return 0
}

// Bid returns what to ask for, if a refresh is due. The standbys that lack most go first, so on a full link none is left far behind.
func (r *Refresh) Bid(lack Lack) (bid Bid, due bool) {
	bytes := float64(lack[0].Bytes + 1)
	if worth := r.prospect.Worth * bytes / (bytes + float64(r.Memory/tricklePart)); !r.open || worth > r.worth { // one that has begun keeps its place
		r.worth = worth
	}
	bid.Need = Need{Class: AheadClass, Bytes: lack[0].Bytes, Worth: r.worth, Session: true}
	return bid, lack[0].Bytes >= max(leastRefresh, r.Memory/refreshPart) || lack[0].Pages >= refreshPages || r.now.Sub(r.confirmed) >= confirmEvery
}

// Inquiry returns what to ask for, to learn what a keeper holds.
func (r *Refresh) Inquiry() Need {
	return Need{Class: AheadClass, Bytes: InquiryBytes, Worth: r.prospect.Worth, Session: true}
}

// Opened says that a session has begun. If it breaks off, the keeper may hold less than was sent.
func (r *Refresh) Opened() { r.confirmed, r.open = time.Time{}, true }

// Closed says that it has ended well, so that the keeper holds all that was sent.
func (r *Refresh) Closed(now time.Time) { r.confirmed, r.open = now, false }

// NextLook returns when to look again. A scan costs by the size of the memory, and one that has bid looks less often.
func (r *Refresh) NextLook(bidding bool) time.Time {
	gap := min(max(OnLink(r.Memory, scanRate), ShortestLook), longestLook)
	if r.looks < firstLooks {
		gap = ShortestLook
	}
	if bidding {
		gap *= queuedLooks
	}
	return r.now.Add(gap)
}

// NextLookOfMove returns when a move that waits for the link should be sized again, given the wait that it was last told to expect.
func (r *Refresh) NextLookOfMove(last time.Time, wait time.Duration) time.Time {
	return last.Add(max(queuedLooks*min(max(OnLink(r.Memory, scanRate), ShortestLook), longestLook), wait/2))
}
